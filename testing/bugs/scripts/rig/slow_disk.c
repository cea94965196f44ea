/* For LD_PRELOAD. Each sync of a file in a replica's folder DIR takes the seconds that the file DIR.slow gives. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(int descriptor) {
    const char *folders = "/cluster/data/";
    char link[40], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *data = readlink(link, path, sizeof path - sizeof ".slow") > 0 ? strstr(path, folders) : NULL;
    char *end = data ? strchr(data + strlen(folders), '/') : NULL;
    if (!end) return;
    strcpy(end, ".slow");
    FILE *order = fopen(path, "r");
    if (!order) return;
    unsigned seconds;
    if (fscanf(order, "%u", &seconds) != 1) seconds = 0;
    fclose(order);
    while (seconds) seconds = sleep(seconds);
}

int fsync(int descriptor) {
    delay(descriptor);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    delay(descriptor);
    return syscall(SYS_fdatasync, descriptor);
}
