/* Preloaded into a node, this delays its syncs by as long as a file says. See SlowDisks.java. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct control {
  atomic_int delay_millis;
  atomic_int delayed;
} *control;

__attribute__((constructor)) static void map_control(void) {
  int file = open(getenv("BRANCHGRAPH_SLOW_DISK"), O_RDWR);
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (control == MAP_FAILED) abort();
  close(file);
}

static int sync_slowly(long call, int file) {
  int millis = control->delay_millis;
  if (millis > 0) {
    control->delayed++;
    struct timespec left = {millis / 1000, millis % 1000 * 1000000L};
    while (nanosleep(&left, &left) != 0) {}
  }
  return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
