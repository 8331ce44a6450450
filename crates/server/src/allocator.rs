//! Makes glibc's allocator keep freed memory while the server is busy, and return it once the server is idle.
//!
//! By default it does the opposite. Under load it unmaps and faults in the buffers of every burst of replies, and
//! afterwards it keeps whatever lies below a live allocation. `journal/idle-servers.md` has the measurements.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Smaller blocks, which include every fragment, come from the heap.
const MMAP_THRESHOLD_BYTES: libc::c_int = 4 << 20;
/// Upper bound of the free memory at the end of a heap while the server is busy.
const TRIM_THRESHOLD_BYTES: libc::c_int = 64 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// An interval in which the process used less CPU time than this is idle.
const IDLE_CPU_TIME_MAX: Duration = Duration::from_millis(30);
/// The count of idle intervals in a row that end with a trim. Buffer pools release their contents during the first.
const TRIM_COUNT: u32 = 3;
/// Light work frees memory too, so trimming starts again after this much CPU time.
const UNTRIMMED_CPU_TIME_MAX: Duration = Duration::from_secs(1);

/// Call this before the process starts any thread.
pub(crate) fn configure_allocator(target_count: usize) {
    // SAFETY: these calls take no pointers, and are thread-safe. A refusal only costs speed.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
        // `malloc_trim` shortens only the main heap. A small server has too few threads to need others.
        if target_count == 1 {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}

/// Returns free memory to the kernel whenever the process has become idle. It never returns.
pub(crate) async fn trim_memory_when_idle() {
    let (mut remaining_trim_count, mut cpu_time_at_trim) = (TRIM_COUNT, Duration::ZERO);
    loop {
        let start_cpu_time = get_cpu_time();
        tokio::time::sleep(CHECK_INTERVAL).await;
        let cpu_time = get_cpu_time();
        if cpu_time - start_cpu_time >= IDLE_CPU_TIME_MAX {
            remaining_trim_count = TRIM_COUNT;
        } else if remaining_trim_count > 0 || cpu_time - cpu_time_at_trim >= UNTRIMMED_CPU_TIME_MAX {
            remaining_trim_count = remaining_trim_count.saturating_sub(1);
            epochstore_stripe::release_buffers();
            // SAFETY: the call takes no pointers, and is thread-safe.
            unsafe { libc::malloc_trim(0) };
            cpu_time_at_trim = get_cpu_time();
        }
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
