// Usage: delay_calls syncs|reads DELAY_FILE PROGRAM [ARGUMENT...]
//
// Becomes PROGRAM. A child delays each of its syncs or positioned reads by the microseconds in DELAY_FILE, an int64_t.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { THREAD_COUNT = 32 };

static int listener;
static const volatile int64_t *delay_micros;

static void *resume_calls(void *unused) {
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) {
            if (errno == EINTR || errno == ENOENT) continue;
            err(1, "receive a system call");
        }
        if (*delay_micros > 0) usleep(*delay_micros);
        struct seccomp_notif_resp response = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response); // It fails if a signal has interrupted the call.
    }
    return unused;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 4) errx(2, "usage: delay_calls syncs|reads DELAY_FILE PROGRAM [ARGUMENT...]");
    delay_micros = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, open(arguments[2], O_RDONLY | O_CLOEXEC), 0);
    if (delay_micros == MAP_FAILED) err(1, "map %s", arguments[2]);
    int has_syncs = strcmp(arguments[1], "syncs") == 0;
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, has_syncs ? SYS_fsync : SYS_pread64, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, has_syncs ? SYS_fdatasync : SYS_preadv2, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
    if (listener < 0) err(1, "install the seccomp filter");
    pid_t child = fork();
    if (child < 0) err(1, "fork");
    if (child > 0) {
        execvp(arguments[3], arguments + 3);
        err(1, "execute %s", arguments[3]);
    }
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    pthread_t thread;
    for (int index = 1; index < THREAD_COUNT; index++) pthread_create(&thread, NULL, resume_calls, NULL);
    resume_calls(NULL);
}
