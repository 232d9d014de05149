//! Unmodified Debian kernels as hosts. See "Linux guests" in docs/testing.md.

mod authentication;
mod backups;
mod clones;
mod features;
mod fixture;
mod ghost_writes;
mod guest;
mod kernel_target;
mod known_issues;
mod maintenance;
mod outdated_nodes;
mod overload;
mod pauses;
mod silent_target;

/// Defines the tests `linux_6_1::SCENARIO` and `linux_6_12::SCENARIO` for functions of a `Kernel`.
macro_rules! test_on_both_kernels {
    ($($scenario:ident),* $(,)?) => {
        crate::test_on_both_kernels!(@ linux_6_1 Linux6_1 $($scenario)*);
        crate::test_on_both_kernels!(@ linux_6_12 Linux6_12 $($scenario)*);
    };
    (@ $module:ident $kernel:ident $($scenario:ident)*) => {
        mod $module {$(
            #[test]
            #[ignore = "boots a QEMU guest"]
            fn $scenario() {
                super::$scenario(crate::guest::Kernel::$kernel);
            }
        )*}
    };
}

use test_on_both_kernels;
