// Joins three network namespaces, and delays and paces all that goes between them. The kernel needs no netem.
// usage: wan NAMESPACE NAMESPACE NAMESPACE     Each gets a device "wan". Their addresses must end in .11, .12 and .13.
// A line of input, "MBIT RTT12 RTT13 RTT23", sets the links, and is answered with the bytes carried and packets dropped so far.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define SITES 3
#define FIRST_HOST 11
#define BUFFER_S 0.1

struct packet { struct packet *next; double due; int size; unsigned char bytes[]; };
static struct link { struct packet *head, *tail; double free; } links[SITES][SITES];
static struct pollfd fds[SITES + 1];
static double mbit = 100, rtt_ms[4];  // By the sum of the two sites' indexes.
static long carried, dropped;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void take(int from) {
  unsigned char bytes[65536];
  for (int size; (size = read(fds[from].fd, bytes, sizeof bytes)) > 0;) {
    int to = size >= 20 && bytes[0] >> 4 == 4 ? bytes[19] - FIRST_HOST : -1;
    if (to < 0 || to >= SITES || to == from) continue;
    struct link *link = &links[from][to];
    double t = now();
    if (link->free < t) link->free = t;
    if (link->free - t > BUFFER_S) { dropped++; continue; }
    link->free += size * 8 / (mbit * 1e6);
    carried += size;
    struct packet *packet = malloc(sizeof *packet + size);
    *packet = (struct packet) {NULL, link->free + rtt_ms[from + to] / 2e3, size};
    memcpy(packet->bytes, bytes, size);
    if (link->head) link->tail->next = packet; else link->head = packet;
    link->tail = packet;
  }
}

// Returns the seconds until more is due.
static double deliver(void) {
  double t = now(), wait = 0.5;
  for (int from = 0; from < SITES; from++) {
    for (int to = 0; to < SITES; to++) {
      struct packet *packet;
      while ((packet = links[from][to].head) && packet->due <= t) {
        if (write(fds[to].fd, packet->bytes, packet->size) < 0) dropped++;
        links[from][to].head = packet->next;
        free(packet);
      }
      if (packet && packet->due - t < wait) wait = packet->due - t;
    }
  }
  return wait;
}

int main(int count, char **words) {
  if (count != SITES + 1) return 2;
  for (int site = 0; site < SITES; site++) {
    struct ifreq device = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (setns(open(words[site + 1], O_RDONLY), CLONE_NEWNET)) return perror(words[site + 1]), 2;
    fds[site] = (struct pollfd) {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (ioctl(fds[site].fd, TUNSETIFF, &device)) return perror("/dev/net/tun"), 2;
  }
  fds[SITES] = (struct pollfd) {STDIN_FILENO, POLLIN};
  for (char line[200];;) {
    ppoll(fds, SITES + 1, &(struct timespec) {0, deliver() * 1e9}, NULL);
    for (int site = 0; site < SITES; site++) if (fds[site].revents) take(site);
    if (fds[SITES].revents) {
      if (!fgets(line, sizeof line, stdin)) return 0;
      sscanf(line, "%lf %lf %lf %lf", &mbit, rtt_ms + 1, rtt_ms + 2, rtt_ms + 3);
      printf("%ld %ld\n", carried, dropped);
      fflush(stdout);
    }
  }
}
