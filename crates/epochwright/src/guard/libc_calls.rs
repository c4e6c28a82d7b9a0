//! The functions of the C library through which the world outside reaches a program.
//!
//! The linker prefers these definitions to the library's, for the standard library and for every other
//! dependency. Each counts its call, and passes it on. Functions that only write are left out, since
//! printing changes no result.
//!
//! The symbols are weak, so that a program which defines one itself still links. Only assembly can say that.

#![allow(unsafe_code, reason = "it replaces symbols of the C library")]

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_node::impurity;
use nix::errno::Errno;
use nix::libc::{RTLD_NEXT, dlsym};

type Text = *const c_char;
type Data = *mut c_void;

/// No other code names anything here, so the linker would leave this file out.
#[used]
static ANCHOR: u8 = 0;

/// The C library's own function, or null if the library is too old to have it.
fn original(name: &str, found: &AtomicPtr<c_void>) -> Data {
    if found.load(Relaxed).is_null() {
        let name = CStr::from_bytes_with_nul(name.as_bytes()).expect("the macro ends it");
        // SAFETY: the name is a C string.
        found.store(unsafe { dlsym(RTLD_NEXT, name.as_ptr()) }, Relaxed);
    }
    found.load(Relaxed)
}

#[cfg(target_arch = "x86_64")]
macro_rules! jump {
    () => {
        "jmp"
    };
}

#[cfg(target_arch = "aarch64")]
macro_rules! jump {
    () => {
        "b"
    };
}

macro_rules! count_calls {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)+) => {$(
        std::arch::global_asm!(
            concat!(".weak ", stringify!($name)),
            concat!(".type ", stringify!($name), ", %function"),
            concat!(stringify!($name), ": ", jump!(), " {}"),
            sym $name,
        );

        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            impurity::note();
            let address = original(concat!(stringify!($name), "\0"), &FOUND);
            if address.is_null() {
                Errno::ENOSYS.set();
                return -1_isize as $result;
            }
            // SAFETY: the original has this signature, and the caller's promises are passed on.
            unsafe {
                std::mem::transmute::<Data, unsafe extern "C" fn($($type),*) -> $result>(address)(
                    $($argument),*
                )
            }
        }
    )+};
}

// On Linux, the optional last argument of `open` is passed as if it were not optional.
count_calls! {
    clock_gettime(clock: c_int, time: Data) -> c_int;
    gettimeofday(time: Data, zone: Data) -> c_int;
    time(copy: Data) -> c_long;

    getrandom(buffer: Data, length: usize, flags: c_uint) -> isize;

    getenv(name: Text) -> Data;
    getpid() -> c_int;
    getcwd(buffer: Data, length: usize) -> Data;
    gethostname(buffer: Data, length: usize) -> c_int;

    open(path: Text, flags: c_int, mode: c_uint) -> c_int;
    open64(path: Text, flags: c_int, mode: c_uint) -> c_int;
    openat(folder: c_int, path: Text, flags: c_int, mode: c_uint) -> c_int;
    openat64(folder: c_int, path: Text, flags: c_int, mode: c_uint) -> c_int;
    fopen(path: Text, mode: Text) -> Data;
    fopen64(path: Text, mode: Text) -> Data;
    opendir(path: Text) -> Data;
    readlink(path: Text, buffer: Data, length: usize) -> isize;
    statx(folder: c_int, path: Text, flags: c_int, mask: c_uint, status: Data) -> c_int;
    read(file: c_int, buffer: Data, length: usize) -> isize;
    pread64(file: c_int, buffer: Data, length: usize, offset: i64) -> isize;

    socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int;
    recv(socket: c_int, buffer: Data, length: usize, flags: c_int) -> isize;
    getaddrinfo(host: Text, service: Text, hints: Data, found: Data) -> c_int;

    waitpid(child: c_int, status: Data, options: c_int) -> c_int;
    pthread_attr_init(attributes: Data) -> c_int;
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashMap};
    use std::hint::black_box;
    use std::{env, fs, net, panic, process, thread, time};

    use crate::guard::{Watch, vouches};

    fn is_noticed(function: fn()) -> bool {
        let watched = thread::spawn(move || {
            _ = panic::catch_unwind(|| {
                let _watch = Watch::start();
                function();
            });
            !vouches()
        });
        watched.join().unwrap()
    }

    #[test]
    fn each_source_is_noticed() {
        assert!(is_noticed(|| _ = black_box(HashMap::<u8, u8>::new())));
        assert!(is_noticed(|| _ = black_box(time::SystemTime::now())));
        assert!(is_noticed(|| _ = black_box(env::var("HOME"))));
        assert!(is_noticed(|| _ = black_box(env::current_dir())));
        assert!(is_noticed(|| _ = black_box(process::id())));
        assert!(is_noticed(|| _ = fs::read("missing")));
        assert!(is_noticed(|| _ = fs::exists("missing")));
        assert!(is_noticed(|| _ = fs::read_dir(".")));
        assert!(is_noticed(|| _ = net::UdpSocket::bind("127.0.0.1:0")));
        assert!(is_noticed(|| _ = process::Command::new("true").status()));
        assert!(is_noticed(|| _ = thread::spawn(|| {}).join()));
        assert!(is_noticed(|| panic::resume_unwind(Box::new(time::Instant::now()))));
    }

    #[test]
    fn ordinary_and_nested_functions_are_not() {
        assert!(!is_noticed(|| _ = black_box(BTreeMap::from([(1, format!("{}", 1.5))]))));
        assert!(!is_noticed(|| drop(Watch::start())));
    }
}
