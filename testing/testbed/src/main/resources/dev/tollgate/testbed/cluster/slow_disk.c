/*
 * Preloaded into a process, this makes each sync last as many milliseconds as the file $SLOW_DISK says, if it exists.
 * Syncs take turns, as on one disk. SlowDisks.java builds it, and writes the file.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define STEP_MS 10

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static long sync_ms(void) {
    FILE *setting = fopen(getenv("SLOW_DISK"), "re");
    if (setting == NULL) return 0;
    long ms;
    if (fscanf(setting, "%ld", &ms) != 1) ms = 0;
    fclose(setting);
    return ms;
}

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* It reads the setting as it waits, so that a repair ends even a sync that hangs. */
static void take_a_turn(void) {
    if (sync_ms() == 0) return;
    pthread_mutex_lock(&disk);
    for (long began = now_ms(); now_ms() - began < sync_ms();) usleep(STEP_MS * 1000);
    pthread_mutex_unlock(&disk);
}

#define REAL(call) ((__typeof__(&call)) dlsym(RTLD_NEXT, #call))

int fsync(int file) {
    take_a_turn();
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    take_a_turn();
    return REAL(fdatasync)(file);
}
