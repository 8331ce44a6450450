#define _GNU_SOURCE
#include "host_address.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// Equals FIRST_HOST_ADDRESS in harness/loopback_links.py.
enum { FIRST_HOST_ADDRESS = 10 << 24 | 1 << 16 | 1 };

static struct sockaddr_in source;

void select_host_address(int host_index) {
    source = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(FIRST_HOST_ADDRESS + host_index)}};
}

// Replaces libc's function for the library.
int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (source.sin_family == AF_INET && address.__sockaddr__->sa_family == AF_INET) {
        if (setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int)) != 0) return -1;
        if (bind(descriptor, (const struct sockaddr *)&source, sizeof source) != 0) return -1;
    }
    return syscall(SYS_connect, descriptor, address.__sockaddr__, length);
}
