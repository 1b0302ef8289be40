//! Has the linker send each call of Python's C API through its wrapper in `src/exit.rs`.

macro_rules! c_api {
    ($($name:ident $arguments:tt $(-> $result:ty)?;)*) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

include!("src/c_api.in");

fn main() {
    println!("cargo::rerun-if-changed=src/c_api.in");
    for name in NAMES {
        println!("cargo::rustc-link-arg=-Wl,--wrap={name}");
    }
}
