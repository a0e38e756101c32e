// Disk and clock faults for one process, by LD_PRELOAD. $KNOBS names a file of eight 64-bit numbers:
// seconds to add to the clock; whether syncs hang; which sync from now fails once with EIO; how many have failed; an inode whose reads fail with EIO.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static int64_t none[8];
static volatile int64_t *knobs = none;
#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })
__attribute__((constructor)) static void start(void) {
  const char *path = getenv("KNOBS");
  void *map = mmap(0, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, path ? open(path, O_RDWR | O_CLOEXEC) : -1, 0);
  if (map != MAP_FAILED) knobs = map;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = REAL(clock_gettime)(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += knobs[0];
  return result;
}
static int failing(void) {
  while (knobs[1]) usleep(2000);
  if (knobs[2] > 0 && __sync_sub_and_fetch(&knobs[2], 1) == 0) { knobs[3]++; errno = EIO; return 1; }
  return 0;
}
static int unreadable(int file) {
  struct stat about;
  return knobs[4] && fstat(file, &about) == 0 && S_ISREG(about.st_mode) && (int64_t)about.st_ino == knobs[4] && (errno = EIO);
}
int fsync(int file) { return failing() ? -1 : REAL(fsync)(file); }
int fdatasync(int file) { return failing() ? -1 : REAL(fdatasync)(file); }
ssize_t read(int file, void *data, size_t size) { return unreadable(file) ? -1 : REAL(read)(file, data, size); }
ssize_t pread64(int file, void *data, size_t size, off64_t at) { return unreadable(file) ? -1 : REAL(pread64)(file, data, size, at); }
