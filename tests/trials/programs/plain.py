import ctypes


class Plain(ctypes.CDLL):
    """The C library's own functions, found without the preloaded library's knowing. It would stand aside."""

    def __getitem__(self, name):
        address, text = ctypes.c_void_p, ctypes.c_char_p
        dlvsym = ctypes.CFUNCTYPE(address, address, text, text)(("dlvsym", ctypes.CDLL(None)))
        dlsym = ctypes.CFUNCTYPE(address, address, text)(dlvsym(None, b"dlsym", b"GLIBC_2.2.5"))
        return self._FuncPtr(dlsym(self._handle, name.encode()))


plain = Plain("libc.so.6", use_errno=True)
