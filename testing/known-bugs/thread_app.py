"""The application of the script for W2."""
import ctypes

from epochwright import Entity

libc = ctypes.CDLL(None)


class Box(Entity):
    def crash(self) -> None:
        thread = ctypes.c_ulong()
        libc.pthread_create(ctypes.byref(thread), None, libc.abort, None)
        libc.pthread_join(thread, None)
