/* Makes each fsync take a second longer while the file that SLOW_WHILE_EXISTS names is there. */

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int dragged(long call, int file) {
    const char *flag = getenv("SLOW_WHILE_EXISTS");
    if (flag && access(flag, F_OK) == 0) sleep(1);
    return syscall(call, file);
}

int fsync(int file) { return dragged(SYS_fsync, file); }
int fdatasync(int file) { return dragged(SYS_fdatasync, file); }
