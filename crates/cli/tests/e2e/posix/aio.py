"""Reads and writes by Linux's AIO, one at a time. A node can't see the flags of these."""

import ctypes
import os
import platform
import struct
import threading

SETUP, GET_EVENTS, SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[platform.machine()]
RWF_NOAPPEND = 0x20
libc, contexts = ctypes.CDLL(None, use_errno=True), {}


def call(command, file, address, length, offset, flags):
    # A thread that shared one could find it not yet set up, or take another's event.
    if (own := (os.getpid(), threading.get_ident())) not in contexts:
        assert libc.syscall(SETUP, 1, ctypes.byref(contexts.setdefault(own, ctypes.c_ulong()))) == 0
    context, event = contexts[own], ctypes.create_string_buffer(32)
    request = struct.pack("QIiHhIQQqQII", 0, 0, flags, command, 0, file, address, length, offset, 0, 0, 0)
    assert libc.syscall(SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
    assert libc.syscall(GET_EVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    if (result := struct.unpack("QQqq", event)[2]) < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def write(file, data, offset, flags=0):
    return call(1, file, ctypes.cast(data, ctypes.c_void_p).value, len(data), offset, flags)


def write_from_nowhere(file, offset, flags=0):
    """It fails in the kernel, which sends no write."""
    return call(1, file, 1, 100, offset, flags)


def read(file, length, offset):
    into = ctypes.create_string_buffer(length)
    count = call(0, file, ctypes.addressof(into), length, offset, 0)
    return into.raw[:count]
