# older_linux.py FEATURE COMMAND...: runs it as on a Linux that lacks SO_PASSRIGHTS (`passrights`, 6.16), FUSE's `passthrough` (6.9)
# `perf` events or `fsopen`.
import ctypes, errno, os, struct, sys

setsockopt, ioctl, perf_event_open, second_argument, third_argument = 54, 16, 298, 24, 32
fsopen, FSOPEN_CLOEXEC = 430, 1
SO_PASSRIGHTS, FUSE_DEV_IOC_BACKING_OPEN, PR_SET_SECCOMP = 83, 0x4010E501, 22
call, argument, value, error = {
    "passrights": (setsockopt, third_argument, SO_PASSRIGHTS, errno.ENOPROTOOPT),
    "passthrough": (ioctl, second_argument, FUSE_DEV_IOC_BACKING_OPEN, errno.ENOTTY),
    "fsopen": (fsopen, second_argument, FSOPEN_CLOEXEC, errno.ENOSYS),
    "perf": (perf_event_open, second_argument, 0, errno.ENOSYS),
}[sys.argv[1]]
load, equals, give, fail, allow = 0x20, 0x15, 0x06, 0x50000 | error, 0x7FFF0000
rules = [(load, 0, 0, 0), (equals, 0, 3, call), (load, 0, 0, argument), (equals, 0, 1, value)]
rules += [(give, 0, 0, fail), (give, 0, 0, allow)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, 2, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv(sys.argv[2], sys.argv[2:])
