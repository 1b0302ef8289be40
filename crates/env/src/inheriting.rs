//! A mutex whose holder inherits the priority of a real-time thread that waits for it.
//!
//! On a crowded machine a node's mutex is mostly held by a caller that has lost its processor. Real-time priority
//! would be of no use to whoever waits behind that.
//!
//! The kernel's inheriting mutex goes to its waiters strictly in turn, so busy threads would sleep at every use. Ordinary
//! threads therefore pass a plain mutex first, and only real-time threads ever contend for the other.

use std::cell::{Cell, UnsafeCell};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use parking_lot::{Mutex, MutexGuard};

thread_local! {
    pub(crate) static IS_REAL_TIME: Cell<bool> = const { Cell::new(false) };
}

pub struct InheritingMutex<T> {
    ordinary: Mutex<()>,
    /// It must not move.
    inner: Box<UnsafeCell<libc::pthread_mutex_t>>,
    value: UnsafeCell<T>,
}

// SAFETY: only the holder of `inner` reaches the value.
unsafe impl<T: Send> Sync for InheritingMutex<T> {}

pub struct InheritingGuard<'a, T> {
    mutex: &'a InheritingMutex<T>,
    _ordinary: Option<MutexGuard<'a, ()>>,
    _stays_on_its_thread: PhantomData<*mut T>,
}

impl<T> InheritingMutex<T> {
    pub fn new(value: T) -> Self {
        let inner = Box::new(UnsafeCell::new(libc::PTHREAD_MUTEX_INITIALIZER));
        // SAFETY: both objects are valid for writing, and nobody else has them.
        unsafe {
            let mut attributes = std::mem::zeroed();
            libc::pthread_mutexattr_init(&mut attributes);
            libc::pthread_mutexattr_setprotocol(&mut attributes, libc::PTHREAD_PRIO_INHERIT);
            // A kernel may lack inheritance.
            if libc::pthread_mutex_init(inner.get(), &attributes) != 0 {
                *inner.get() = libc::PTHREAD_MUTEX_INITIALIZER;
            }
            libc::pthread_mutexattr_destroy(&mut attributes);
        }
        Self { ordinary: Mutex::default(), inner, value: value.into() }
    }

    pub fn lock(&self) -> InheritingGuard<'_, T> {
        let ordinary = (!IS_REAL_TIME.get()).then(|| self.ordinary.lock());
        // SAFETY: it was initialised in `new`.
        let error = unsafe { libc::pthread_mutex_lock(self.inner.get()) };
        assert_eq!(error, 0, "a mutex that is neither robust nor recursive can always be locked");
        InheritingGuard { mutex: self, _ordinary: ordinary, _stays_on_its_thread: PhantomData }
    }
}

impl<T> Drop for InheritingGuard<'_, T> {
    fn drop(&mut self) {
        // SAFETY: this thread holds it.
        unsafe { libc::pthread_mutex_unlock(self.mutex.inner.get()) };
    }
}

impl<T> Deref for InheritingGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: we hold the mutex.
        unsafe { &*self.mutex.value.get() }
    }
}

impl<T> DerefMut for InheritingGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: we hold the mutex.
        unsafe { &mut *self.mutex.value.get() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::RealHost;

    #[test]
    fn it_excludes_threads_of_both_kinds() {
        let count = &InheritingMutex::new(0);
        std::thread::scope(|scope| {
            for is_real_time in [false, false, true, true] {
                scope.spawn(move || {
                    IS_REAL_TIME.set(is_real_time);
                    for _ in 0..100 {
                        let mut count = count.lock();
                        let before = std::hint::black_box(*count);
                        std::thread::sleep(Duration::from_micros(10));
                        *count = before + 1;
                    }
                });
            }
        });
        assert_eq!(*count.lock(), 400);
    }

    #[test]
    fn its_holder_gets_the_priority_of_a_waiter() {
        let is_raised = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(15).unwrap().starts_with('-')
        };
        let (mutex, (tell, told)) = (&InheritingMutex::new(()), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            let _held = mutex.lock();
            scope.spawn(move || {
                RealHost::put_first(1);
                tell.send(IS_REAL_TIME.get()).unwrap();
                drop(mutex.lock());
            });
            let (is_allowed, until) = (told.recv().unwrap(), RealHost::now() + Duration::from_secs(30));
            while is_raised() != is_allowed {
                assert!(RealHost::now() < until);
            }
        });
        assert!(!is_raised());
    }
}
