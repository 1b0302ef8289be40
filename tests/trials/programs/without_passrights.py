# without_passrights.py COMMAND...: runs it as on Linux before 6.16, where `setsockopt` doesn't know SO_PASSRIGHTS.
import ctypes, errno, os, struct, sys

load, equals, give, fail, allow = 0x20, 0x15, 0x06, 0x50000 | errno.ENOPROTOOPT, 0x7FFF0000
setsockopt, third_argument, SO_PASSRIGHTS, PR_SET_SECCOMP = 54, 32, 83, 22
rules = [(load, 0, 0, 0), (equals, 0, 3, setsockopt), (load, 0, 0, third_argument), (equals, 0, 1, SO_PASSRIGHTS)]
rules += [(give, 0, 0, fail), (give, 0, 0, allow)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, 2, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
