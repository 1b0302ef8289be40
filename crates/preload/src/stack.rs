//! A stack of our own. A program's may be as small as a signal's handler needs.

use std::cell::UnsafeCell;

/// Several times what the deepest call takes. What is never touched costs nothing.
#[repr(C, align(16))]
pub struct Stack(UnsafeCell<[u8; 256 << 10]>);

impl Stack {
    /// # Safety
    ///
    /// No other thread may be on it, and signals must be blocked.
    pub unsafe fn run<T>(&self, work: impl FnOnce() -> Option<T>) -> Option<T> {
        extern "C" fn call(work: &mut &mut dyn FnMut()) {
            work()
        }
        let (mut work, mut outcome) = (Some(work), None);
        let mut work: &mut dyn FnMut() = &mut || outcome = work.take().and_then(|work| work());
        // SAFETY: the top is aligned as a call needs, and the callee keeps `r12`.
        unsafe {
            std::arch::asm!("mov r12, rsp", "mov rsp, {top}", "call {call}", "mov rsp, r12",
                top = in(reg) self.0.get().add(1), call = sym call, in("rdi") &raw mut work, out("r12") _,
                clobber_abi("C"));
        }
        outcome
    }
}
