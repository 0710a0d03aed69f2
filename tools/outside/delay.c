// delay A B FILE: carries frames between two interfaces, each after a delay of its own, so they overtake each other. One in a thousand comes twice.
// FILE has the least and the most delay, in microseconds, and may change. This stands in for netem, which many kernels lack.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { TICK_US = 250, TICKS = 4096 };

struct frame {
    struct frame *next;
    int to, length;
    char bytes[];
};

static struct frame *first[TICKS], *last[TICKS];

static long tick(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return (t.tv_sec * 1000000 + t.tv_nsec / 1000) / TICK_US;
}

static int attach(const char *name) {
    int fd = socket(AF_PACKET, SOCK_RAW, 0), on = 1, room = 16 << 20;
    struct sockaddr_ll at = {.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = if_nametoindex(name)};
    if (setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room)) setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
    // The header says which checksums and segments the kernel has yet to make.
    if (setsockopt(fd, SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on) || setsockopt(fd, SOL_PACKET, PACKET_IGNORE_OUTGOING, &on, sizeof on) ||
        bind(fd, (struct sockaddr *)&at, sizeof at)) {
        perror(name);
        exit(1);
    }
    return fd;
}

static void hold(const char *bytes, int length, int to, long until) {
    struct frame *f = malloc(sizeof *f + length);
    *f = (struct frame){.to = to, .length = length};
    memcpy(f->bytes, bytes, length);
    int slot = until % TICKS;
    if (first[slot]) last[slot]->next = f;
    else first[slot] = f;
    last[slot] = f;
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    struct pollfd ends[] = {{attach(argv[1]), POLLIN}, {attach(argv[2]), POLLIN}};
    static char bytes[1 << 17];
    for (long sent = tick(), looked = 0, least = 0, most = 0;;) {
        ppoll(ends, 2, &(struct timespec){0, 4 * TICK_US * 1000}, NULL);
        long now = tick();
        FILE *file = now > looked + 200 ? fopen(argv[3], "r") : NULL;
        if (file) {
            if (fscanf(file, "%ld %ld", &least, &most) == 2) looked = now;
            fclose(file);
        }
        for (; sent <= now; sent++)
            for (struct frame *f; (f = first[sent % TICKS]); free(f)) {
                first[sent % TICKS] = f->next;
                send(f->to, f->bytes, f->length, MSG_DONTWAIT);
            }
        for (int from = 0; from < 2; from++)
            for (int length, left = 64; left-- && (length = recv(ends[from].fd, bytes, sizeof bytes, MSG_DONTWAIT)) > 0;)
                for (int copies = 1 + (random() % 1000 == 0); copies--;)
                    hold(bytes, length, ends[!from].fd, sent + (least + random() % (most - least + 1)) / TICK_US);
    }
}
