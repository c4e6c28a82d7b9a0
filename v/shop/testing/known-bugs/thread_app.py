"""The application of a script for W2."""
import ctypes
from signal import SIG_BLOCK, SIG_SETMASK, pthread_sigmask, valid_signals

from epochwright import Entity

libc = ctypes.CDLL(None)


class Box(Entity):
    def crash(self) -> None:
        thread, usual = ctypes.c_ulong(), pthread_sigmask(SIG_BLOCK, valid_signals())
        libc.pthread_create(ctypes.byref(thread), None, libc.strlen, None)
        pthread_sigmask(SIG_SETMASK, usual)
        libc.pthread_join(thread, None)
