/* Preloaded into a holder, so that a test can suspend its machine. Both ways to read CLOCK_BOOTTIME give what the file
 * $UPTIME says, and the test steps that forward. CLOCK_MONOTONIC and the timers take no notice, as in a real suspend. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return syscall(SYS_openat, AT_FDCWD, strcmp(path, "/proc/uptime") == 0 ? getenv("UPTIME") : path, flags, mode);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_BOOTTIME) {
        char figures[32] = {0};
        int file = open64("/proc/uptime", O_RDONLY, 0);
        status |= read(file, figures, sizeof figures - 1) > 0 ? 0 : -1;
        close(file);
        time->tv_sec += atol(figures);
    }
    return status;
}
