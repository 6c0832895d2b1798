// Preloaded into PostgreSQL, this adds the number of seconds in the file CLOCK_OFFSET_FILE to the wall clock.
// The server reads the clock in signal handlers, so these functions must not allocate, lock or open anything.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static volatile const int64_t *offset_seconds;

// Another library's constructor can read the clock before this one has run.
__attribute__((constructor)) static void map_offset(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_seconds == MAP_FAILED) abort();
    close(descriptor);
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (read_real_clock == NULL) map_offset();
    int result = read_real_clock(clock, now);
    if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += *offset_seconds;
    return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
    struct timespec shifted;
    int result = clock_gettime(CLOCK_REALTIME, &shifted);
    *now = (struct timeval){shifted.tv_sec, shifted.tv_nsec / 1000};
    return result;
}

time_t time(time_t *now) {
    struct timespec shifted;
    clock_gettime(CLOCK_REALTIME, &shifted);
    if (now != NULL) *now = shifted.tv_sec;
    return shifted.tv_sec;
}
