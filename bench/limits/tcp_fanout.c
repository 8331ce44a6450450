// The network limit of a job on several hosts: plain TCP with a checkpoint's fan-out, without coding or disks.
//
// Usage: tcp_fanout [-s] [-t SECONDS] START_TIME RANK_COUNT SINK_COUNT FRAGMENT_BYTES HOST...
//
// Run it on every HOST, and on any hosts that only send. Each starts SINK_COUNT receivers and RANK_COUNT sender
// processes, which may be 0. At the Unix time START_TIME each sender sends FRAGMENT_BYTES to each of 18 random receivers,
// and waits for their acknowledgments. A second round, SECONDS later (default: 60), reuses the connections. The program
// prints when this host's last sender finished each round.
//
// With -s it measures the sustained rate instead. For SECONDS (default: 10), each acknowledgment starts another fragment
// on its connection, so no receiver waits for a slower one. Each host prints the rate at which it received after the
// first fifth of that time, and the sum over the hosts is the network's rate.
#include <err.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { FANOUT = 18, FIRST_PORT = 7600, ROUND_COUNT = 2, BUFFER_BYTES = 1 << 18 };

static char buffer[BUFFER_BYTES];
static long start_time, fragment_bytes, round_seconds;
static bool is_sustained;
// The receivers of this host share it.
static _Atomic long *total_received_bytes;

// Both functions count seconds from START_TIME.
static double read_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec - start_time + now.tv_nsec / 1e9;
}

static void sleep_until(long seconds) {
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){start_time + seconds, 0}, NULL);
}

static void *allocate_shared(size_t byte_count) {
    void *memory = mmap(NULL, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) err(1, "allocation of %zu shared bytes", byte_count);
    return memory;
}

static void run_receiver(int port) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 65535)) err(1, "port %d", port);
    epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
    long *received_bytes = calloc(sysconf(_SC_OPEN_MAX), sizeof(long));
    for (struct epoll_event event; epoll_wait(poller, &event, 1, -1) == 1;) {
        int descriptor = event.data.fd;
        if (descriptor == listener) {
            descriptor = accept(listener, NULL, NULL);
            epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {.fd = descriptor}});
            continue;
        }
        ssize_t length = read(descriptor, buffer, sizeof buffer);
        if (length > 0) *total_received_bytes += length;
        if (length <= 0) epoll_ctl(poller, EPOLL_CTL_DEL, descriptor, NULL);
        else if ((received_bytes[descriptor] += length) % fragment_bytes == 0) send(descriptor, "", 1, MSG_NOSIGNAL);
    }
}

static void send_fragments(const int descriptors[FANOUT]) {
    struct pollfd requests[FANOUT];
    long sent_bytes[FANOUT] = {0};
    for (int index = 0; index < FANOUT; index++) requests[index] = (struct pollfd){descriptors[index], POLLOUT, 0};
    for (int pending_count = FANOUT; pending_count > 0;) {
        poll(requests, FANOUT, -1);
        if (is_sustained && read_seconds() > round_seconds) return;
        for (int index = 0; index < FANOUT; index++) {
            if (!requests[index].revents) continue;
            long remaining_bytes = fragment_bytes - sent_bytes[index];
            if (remaining_bytes == 0) {
                if (read(descriptors[index], buffer, 1) != 1) err(1, "receiving an acknowledgment");
                requests[index] = (struct pollfd){is_sustained ? descriptors[index] : -1, POLLOUT, 0};
                sent_bytes[index] = 0;
                pending_count -= !is_sustained;
                continue;
            }
            size_t length = remaining_bytes < BUFFER_BYTES ? remaining_bytes : BUFFER_BYTES;
            ssize_t written_bytes = write(descriptors[index], buffer, length);
            if (written_bytes < 0) err(1, "sending a fragment");
            if ((sent_bytes[index] += written_bytes) == fragment_bytes) requests[index].events = POLLIN;
        }
    }
}

static void run_sender(const struct sockaddr_in *receivers, int receiver_count, double seconds[ROUND_COUNT]) {
    int descriptors[FANOUT];
    for (int round = 0; round < (is_sustained ? 1 : ROUND_COUNT); round++) {
        sleep_until(round * round_seconds);
        for (int index = 0; round == 0 && index < FANOUT; index++) {
            descriptors[index] = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
            setsockopt(descriptors[index], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
            // The first write reports a failure.
            connect(descriptors[index], (void *)&receivers[arc4random_uniform(receiver_count)], sizeof *receivers);
        }
        send_fragments(descriptors);
        seconds[round] = read_seconds() - round * round_seconds;
    }
}

// Returns true in the child, which ends with this process.
static int fork_child(void) {
    pid_t child = fork();
    if (child < 0) err(1, "fork");
    return child == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0;
}

static void print_sustained_rate(void) {
    sleep_until(round_seconds / 5);
    double first_seconds = read_seconds(), first_bytes = *total_received_bytes;
    sleep_until(round_seconds);
    printf("received %.4f GB/s\n", (*total_received_bytes - first_bytes) / (read_seconds() - first_seconds) / 1e9);
    // Closing connections would disturb a host whose clock is behind.
    sleep_until(round_seconds + 1);
}

static void print_rounds(int rank_count, double (*seconds)[ROUND_COUNT]) {
    sleep_until(ROUND_COUNT * round_seconds);
    for (int round = 0; rank_count > 0 && round < ROUND_COUNT; round++) {
        double maximum = 0;
        for (int rank = 0; rank < rank_count; rank++) {
            if (seconds[rank][round] == 0) errx(1, "sender %d did not finish round %d", rank, round);
            if (seconds[rank][round] > maximum) maximum = seconds[rank][round];
        }
        printf("round %d: %.2f s\n", round, maximum);
    }
}

int main(int argument_count, char **arguments) {
    const char *usage = "usage: tcp_fanout [-s] [-t SECONDS] START_TIME RANK_COUNT SINK_COUNT FRAGMENT_BYTES HOST...";
    for (int option; (option = getopt(argument_count, arguments, "st:")) != -1;) {
        if (option == 's') is_sustained = true;
        else if (option != 't' || (round_seconds = atol(optarg)) < 1) errx(2, "%s", usage);
    }
    if (!round_seconds) round_seconds = is_sustained ? 10 : 60;
    arguments += optind - 1;
    argument_count -= optind - 1;
    if (argument_count < 6) errx(2, "%s", usage);
    int rank_count = atoi(arguments[2]), sink_count = atoi(arguments[3]);
    int receiver_count = (argument_count - 5) * sink_count;
    start_time = atol(arguments[1]);
    fragment_bytes = atol(arguments[4]);
    if (rank_count < 0) errx(2, "RANK_COUNT must not be negative, got %d", rank_count);
    if (sink_count < 1 || fragment_bytes < 1) errx(2, "SINK_COUNT and FRAGMENT_BYTES must be positive");
    if (read_seconds() > 0) warnx("START_TIME passed %.1f s ago", read_seconds());
    struct sockaddr_in *receivers = calloc(receiver_count, sizeof *receivers);
    for (int index = 0; index < receiver_count; index++) {
        const char *host = arguments[5 + index / sink_count];
        struct addrinfo *result;
        if (getaddrinfo(host, NULL, &(struct addrinfo){.ai_family = AF_INET}, &result)) errx(1, "unknown host %s", host);
        receivers[index] = *(struct sockaddr_in *)result->ai_addr;
        receivers[index].sin_port = htons(FIRST_PORT + index % sink_count);
    }
    double(*seconds)[ROUND_COUNT] = allocate_shared((rank_count + 1) * sizeof *seconds);
    total_received_bytes = allocate_shared(sizeof *total_received_bytes);
    for (int index = -sink_count; index < rank_count; index++) {
        if (!fork_child()) continue;
        if (index < 0) run_receiver(FIRST_PORT + sink_count + index);
        else run_sender(receivers, receiver_count, seconds[index]);
        // Closing connections would disturb the other senders.
        pause();
    }
    if (is_sustained) print_sustained_rate();
    else print_rounds(rank_count, seconds);
}
