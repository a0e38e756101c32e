/* A machine's two clocks, for one process: LD_PRELOAD this, with $CLOCKS naming a file of two int64s, in ns.
   The first is added to the time of day. The second is added to CLOCK_MONOTONIC, which on Linux stands still while a machine is suspended. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t *by;
static int (*real_time)(clockid_t, struct timespec *);
static long (*real_call)(long, ...);
__attribute__((constructor)) static void init(void) {
    real_time = dlsym(RTLD_NEXT, "clock_gettime"), real_call = dlsym(RTLD_NEXT, "syscall");
    int fd = open(getenv("CLOCKS"), O_RDONLY);
    by = mmap(0, 16, PROT_READ, MAP_SHARED, fd, 0), close(fd);
}
static void add(struct timespec *t, int64_t ns) {
    ns += t->tv_sec * 1000000000LL + t->tv_nsec;
    t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!by) init();
    int64_t before; int r, which = id == CLOCK_MONOTONIC;
    if (id != CLOCK_REALTIME && id != CLOCK_MONOTONIC) return real_time(id, t);
    do before = by[which], r = real_time(id, t); while (before != by[which]);
    return add(t, before), r;
}
long syscall(long n, ...) {
    if (!by) init();
    long a[6]; va_list v; struct timespec t;
    va_start(v, n); for (int i = 0; i < 6; i++) a[i] = va_arg(v, long); va_end(v);
    if (n == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3] && !(a[1] & FUTEX_CLOCK_REALTIME) && ((struct timespec *)a[3])->tv_sec < 4000000000)
        t = *(struct timespec *)a[3], add(&t, -by[1]), a[3] = (long)&t;
    return real_call(n, a[0], a[1], a[2], a[3], a[4], a[5]);
}
