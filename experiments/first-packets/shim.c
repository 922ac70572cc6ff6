// Delays a process's first bytes to a peer that it has not written to for 30 s, as tunnels do that are set up on demand.
// Each end sets up TUNNELS_A_SECOND of them in turn, so the delay grows when many nodes begin at once.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name) static typeof(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)
enum { FILES = 20000, PORTS = 65536, IDLE_US = 30000000 };

// Shared by all processes: until when each port's machine is busy. The first three count tunnels, those of over 450 ms, and microseconds.
static _Atomic long *busy;
static long spacing, own, sent[PORTS], ready[PORTS];
static struct { int port, poller; struct epoll_event event; } files[FILES];

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

__attribute__((constructor)) static void start(int count, char **arguments) {
    for (int at = 0; at < count; at++)
        if (!strncmp(arguments[at], "--peer-port=", 12)) own = atoi(arguments[at] + 12);
    if (!own) return;
    int file = open(getenv("TUNNELS_FILE"), O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, PORTS * sizeof *busy)) abort();
    busy = mmap(0, PORTS * sizeof *busy, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    spacing = 1000000 / atoi(getenv("TUNNELS_A_SECOND"));
}

static long book(int port, long from) {
    long was = busy[port], until;
    do until = (was > from ? was : from) + spacing;
    while (!atomic_compare_exchange_weak(&busy[port], &was, until));
    return until;
}

// Changing a socket's interest reports it as writable again.
static void *wake(void *argument) {
    int file = (long)argument;
    long left = ready[files[file].port] - now();
    if (left > 0) usleep(left);
    if (files[file].port) epoll_ctl(files[file].poller, EPOLL_CTL_MOD, file, &files[file].event);
    return 0;
}

static int must_wait(int file) {
    int port = file >= 0 && file < FILES ? files[file].port : 0;
    if (!port) return 0;
    long time = now();
    if (!sent[port] || time - sent[port] > IDLE_US) {
        ready[port] = book(port, book(own, time));
        busy[0]++, busy[1] += ready[port] - time > 450000, busy[2] += ready[port] - time;
    }
    sent[port] = time;
    if (time >= ready[port]) return 0;
    pthread_t thread;
    if (!pthread_create(&thread, 0, wake, (void *)(long)file)) pthread_detach(thread);
    errno = EAGAIN;
    return 1;
}

// A machine has five ports, of which the second is for peers.
int connect(int file, const struct sockaddr *address, socklen_t length) {
    NEXT(connect);
    int port = address->sa_family == AF_INET ? ntohs(((struct sockaddr_in *)address)->sin_port) : 0;
    if (own && file < FILES && port % 5 == own % 5) files[file].port = port;
    return next(file, address, length);
}

int epoll_ctl(int poller, int change, int file, struct epoll_event *event) {
    NEXT(epoll_ctl);
    if (change == EPOLL_CTL_ADD && file < FILES) files[file].poller = poller, files[file].event = *event;
    return next(poller, change, file, event);
}

int close(int file) {
    NEXT(close);
    if (file >= 0 && file < FILES) files[file].port = 0;
    return next(file);
}

ssize_t send(int file, const void *bytes, size_t length, int flags) {
    NEXT(send);
    return must_wait(file) ? -1 : next(file, bytes, length, flags);
}

ssize_t sendmsg(int file, const struct msghdr *message, int flags) {
    NEXT(sendmsg);
    return must_wait(file) ? -1 : next(file, message, flags);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    NEXT(writev);
    return must_wait(file) ? -1 : next(file, parts, count);
}
