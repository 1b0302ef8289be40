"""Mappings that keep no descriptor, and whose faults don't hold Python's lock."""

import ctypes
import mmap
import os

from cluster import checked, libc

PAGE = mmap.PAGESIZE
libc.mmap.restype = ctypes.c_long


def rw(path, flags=0):
    return os.open(path, os.O_RDWR | os.O_CREAT | flags, 0o666)


def mapped(file, length, protection=mmap.PROT_READ | mmap.PROT_WRITE, how=mmap.MAP_SHARED):
    checked(address := libc.mmap(None, ctypes.c_long(length), protection, how, file, ctypes.c_long(0)))
    return (ctypes.c_char * length).from_address(address)


def unmap(view):
    checked(libc.munmap(view, ctypes.c_long(len(view))))


def load(view, at, length=1):
    ctypes.memmove(found := ctypes.create_string_buffer(length), ctypes.addressof(view) + at, length)
    return found.raw


def store(view, at, data):
    ctypes.memmove(ctypes.addressof(view) + at, data, len(data))


def is_cached(view):
    checked(libc.mincore(view, ctypes.c_long(PAGE), found := ctypes.create_string_buffer(1)))
    return bool(found.raw[0] & 1)


def differing(found, expected, step=PAGE):
    return [at for at in range(0, len(expected), step) if found[at : at + step] != expected[at : at + step]]
