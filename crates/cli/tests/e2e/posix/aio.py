"""Reads and writes by Linux's AIO. A node can't see the flags of these."""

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


def read_all(file, reads):
    """Each is an address, a length and an offset. All are submitted before any is waited for."""
    context, events = ctypes.c_ulong(), ctypes.create_string_buffer(32 * len(reads))
    if (own := (os.getpid(), threading.get_ident(), len(reads))) not in contexts:
        assert libc.syscall(SETUP, len(reads), ctypes.byref(contexts.setdefault(own, context))) == 0
    context, count = contexts[own], ctypes.c_long(len(reads))
    for address, length, offset in reads:
        request = struct.pack("QIiHhIQQqQII", length, 0, 0, 0, 0, file, address, length, offset, 0, 0, 0)
        assert libc.syscall(SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
    assert libc.syscall(GET_EVENTS, context, count, count, events, None) == len(reads)
    assert all(length == result for length, _, result, _ in struct.iter_unpack("QQqq", events))
