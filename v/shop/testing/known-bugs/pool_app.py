"""The application of a script for W2. Its thread is older than any call, as those of a library's pool are."""
import ctypes
import threading

from epochwright import Entity

job = threading.Event()
pool = threading.Thread(target=lambda: job.wait() and ctypes.string_at(0), daemon=True)
pool.start()


class Box(Entity):
    def crash(self) -> None:
        job.set()
        pool.join()
