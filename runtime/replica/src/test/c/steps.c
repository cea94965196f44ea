/*
 * Preloaded into a process, this reports each durable step under $STEPS_ROOT to the socket $STEPS_ROOT/socket, as
 * "CALL\tPATH\tTARGET\n". It takes the step once the listener has answered, and then hangs up. DurableSteps.java listens.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

/* Returns the connection, or -1 for a path elsewhere. */
static int announce(const char *call, const char *path, const char *target) {
    const char *root = getenv("STEPS_ROOT");
    if (strncmp(path, root, strlen(root)) != 0) return -1;
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s/socket", root);
    int line = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    char answer;
    if (TEMP_FAILURE_RETRY(connect(line, (struct sockaddr *) &address, sizeof address)) != 0 ||
        dprintf(line, "%s\t%s\t%s\n", call, path, target) < 0 || TEMP_FAILURE_RETRY(read(line, &answer, 1)) != 1) {
        perror("steps.c");
        _exit(70);
    }
    return line;
}

static int announce_open(const char *call, int file) {
    char name[32], path[PATH_MAX] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    return readlink(name, path, sizeof path - 1) < 0 ? -1 : announce(call, path, "");
}

static int finish(int line, int result) {
    int fault = errno;
    if (line >= 0) close(line);
    errno = fault;
    return result;
}

#define REAL(call) ((__typeof__(&call)) dlsym(RTLD_NEXT, #call))
#define STEP(announcement, effect) { int line = announcement; return finish(line, effect); }

/* The listener keeps track of what is synced, so the real disk is spared. */
int fsync(int file) STEP(announce_open("sync", file), line >= 0 ? 0 : REAL(fsync)(file))
int fdatasync(int file) STEP(announce_open("sync", file), line >= 0 ? 0 : REAL(fdatasync)(file))
int ftruncate64(int file, off64_t size) STEP(announce_open("truncate", file), REAL(ftruncate64)(file, size))
int rename(const char *path, const char *target) STEP(announce("rename", path, target), REAL(rename)(path, target))
int link(const char *path, const char *target) STEP(announce("link", path, target), REAL(link)(path, target))
int mkdir(const char *path, mode_t mode) STEP(announce("mkdir", path, ""), REAL(mkdir)(path, mode))
int unlink(const char *path) STEP(announce("delete", path, ""), REAL(unlink)(path))
int rmdir(const char *path) STEP(announce("delete", path, ""), REAL(rmdir)(path))
int remove(const char *path) STEP(announce("delete", path, ""), REAL(remove)(path))
