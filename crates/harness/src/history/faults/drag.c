/* Makes each fsync take a second longer while the file that SLOW_WHILE_EXISTS names is there.
   If that is not empty, an fsync waits until it is gone. */

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int dragged(long call, int file) {
    const char *flag = getenv("SLOW_WHILE_EXISTS");
    struct stat found;
    if (flag && stat(flag, &found) == 0) {
        sleep(1);
        while (found.st_size > 0 && access(flag, F_OK) == 0) usleep(10000);
    }
    return syscall(call, file);
}

int fsync(int file) { return dragged(SYS_fsync, file); }
int fdatasync(int file) { return dragged(SYS_fdatasync, file); }
