/*
 * Preloaded into a process, this makes each sync take a second while the file $DISK_SLOW exists, and makes every volume
 * report 100 MB free while $DISK_FULL exists. SickMachines.java builds it, and makes the files.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <unistd.h>

#define REAL(call) ((__typeof__(&call)) dlsym(RTLD_NEXT, #call))

static int is_on(const char *variable) {
    const char *file = getenv(variable);
    return file != NULL && access(file, F_OK) == 0;
}

int fsync(int file) {
    if (is_on("DISK_SLOW")) sleep(1);
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    if (is_on("DISK_SLOW")) sleep(1);
    return REAL(fdatasync)(file);
}

int statvfs64(const char *path, struct statvfs64 *volume) {
    int result = REAL(statvfs64)(path, volume);
    if (result == 0 && is_on("DISK_FULL")) volume->f_bavail = volume->f_bfree = 100000000 / volume->f_frsize;
    return result;
}
