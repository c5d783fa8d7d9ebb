#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e6 + t.tv_nsec * 1e-3;
}
void pin(int c) {
  cpu_set_t m;
  CPU_ZERO(&m);
  CPU_SET(c, &m);
  sched_setaffinity(0, sizeof m, &m);
}
enum { TCP, URING, UDP, USPLICE, TSPLICE, TSPLICENT };
const char* N[] = {"tcp", "uring", "udp", "udpsplice", "copy+tcpsplice", "nt+tcpsplice"};
void pair(int udp, int* a, int* b) {
  struct sockaddr_in x = {AF_INET, 0, {htonl(0x7f000001)}}, y = x;
  socklen_t l = 16;
  int one = 1, big = 4 << 20;
  if (udp) {
    *a = socket(2, 2, 0);
    *b = socket(2, 2, 0);
    bind(*a, &x, l);
    bind(*b, &y, l);
    getsockname(*a, &x, &l);
    getsockname(*b, &y, &l);
    connect(*a, &y, l);
    connect(*b, &x, l);
    setsockopt(*a, 1, SO_RCVBUFFORCE, &big, 4);
    setsockopt(*b, 1, SO_RCVBUFFORCE, &big, 4);
    return;
  }
  int s = socket(2, 1, 0);
  setsockopt(s, 6, TCP_CONGESTION, "reno", 4);
  bind(s, &x, l);
  listen(s, 1);
  getsockname(s, &x, &l);
  *a = socket(2, 1, 0);
  setsockopt(*a, 6, TCP_CONGESTION, "reno", 4);
  connect(*a, &x, l);
  *b = accept(s, 0, 0);
  close(s);
  setsockopt(*a, 6, TCP_NODELAY, &one, 4);
  setsockopt(*b, 6, TCP_NODELAY, &one, 4);
}
double* R;
void side(int m, int sz, int k, int* fd, int first, int id) {
  pin(id);
  alarm(5);
  char* ring = aligned_alloc(2 << 20, 4 << 20);
  madvise(ring, 4 << 20, MADV_HUGEPAGE);
  memset(ring, 1, 4 << 20);
  char *in = ring + (2 << 20), *src = ring + (3 << 20);
  int ep = epoll_create(1), p[2];
  pipe(p);
  fcntl(p[1], F_SETPIPE_SZ, 1 << 20);
  for (int i = 0; i < k; i++) {
    struct epoll_event e = {EPOLLIN, {.fd = fd[i]}};
    epoll_ctl(ep, 1, fd[i], &e);
  }
  struct io_uring_params P = {0};
  int u;
  char* q;
  struct io_uring_sqe* S;
  if (m == URING) {
    u = syscall(425, 8, &P);
    if (u < 0) {
      if (!id) perror("io_uring_setup");
      exit(0);
    }
    q = mmap(0, 4096, 3, MAP_SHARED, u, 0);
    S = mmap(0, 512, 3, MAP_SHARED, u, IORING_OFF_SQES);
  }
  double ts = 0, tr = 0;
  int n = 4000, off = 0;
  for (int it = 0; it < 2 * n; it++) {
    if ((it & 1) != first) {
      if (m == UDP || m == USPLICE)
        for (int i = 0, o = off; i < k; i++) {
          if (o + sz > 2 << 20) o = 0;
          double t = now();
          if (sz > 30000) memcpy(ring + o, src, sz);
          ts += now() - t;
          o += sz;
        }
      double t = now();
      for (int i = 0; i < k; i++) {
        if (off + sz > 2 << 20) off = 0;
        char* b = ring + off;
        off += sz;
        if (m == TCP || m == UDP)
          send(fd[i], b, sz, 0);
        else if (m == URING) {
          unsigned *tl = (unsigned*)(q + P.sq_off.tail), j = *tl & 7;
          S[j] = (struct io_uring_sqe){
              .opcode = IORING_OP_SEND, .fd = fd[i], .addr = (long)b, .len = sz};
          ((unsigned*)(q + P.sq_off.array))[j] = j;
          ++*tl;
        } else {
          int h = 0;
          if (m == USPLICE) {
            h = 64;
            send(fd[i], b, h, MSG_MORE);
          }
          if (m == TSPLICE) memcpy(b, src, sz);
          if (m == TSPLICENT) {
            for (int o = 0; o < sz; o += 16)
              _mm_stream_si128((__m128i*)(b + o), _mm_loadu_si128((__m128i*)(src + o)));
            _mm_sfence();
          }
          struct iovec v = {b + h, sz - h};
          int l = vmsplice(p[1], &v, 1, 0);
          while (l > 0) {
            int r = splice(p[0], 0, fd[i], 0, l, 0);
            if (r < 0) {
              perror("splice");
              exit(0);
            }
            l -= r;
          }
        }
      }
      if (m == URING) {
        syscall(426, u, k, k, 1, 0, 0);
        *(unsigned*)(q + P.cq_off.head) += k;
      }
      ts += now() - t;
    } else
      for (int got = 0; got < sz * k;) {
        struct epoll_event e[4];
        int c = epoll_wait(ep, e, 4, 0);
        if (!c) {
          sched_yield();
          continue;
        }
        double t = now();
        for (int i = 0; i < c; i++) {
          int r = recv(e[i].data.fd, in + got, 600000, MSG_DONTWAIT);
          if (r > 0) got += r;
        }
        tr += now() - t;
      }
  }
  R[id * 2] = ts / n / k;
  R[id * 2 + 1] = tr / n / k;
  exit(0);
}
void run(int m, int sz, int k) {
  memset(R, 0, 512);
  fflush(stdout);
  for (int i = 0; i < 16; i++) {
    int a[4], b[4];
    for (int j = 0; j < k; j++) pair(m == UDP || m == USPLICE, a + j, b + j);
    if (!fork()) side(m, sz, k, a, 1, i);
    if (!fork()) side(m, sz, k, b, 0, i + 16);
    for (int j = 0; j < k; j++) close(a[j]), close(b[j]);
  }
  while (wait(0) > 0)
    ;
  double s = 0, r = 0;
  int c = 0;
  for (int i = 0; i < 32; i++) s += R[2 * i], r += R[2 * i + 1], c += R[2 * i] > 0;
  s /= c;
  r /= c;
  if (c < 32) printf("(%d) ", c);
  printf("%s %d x%d: send %.1f recv %.1f us\n", N[m], sz, k, s, r);
}
int main() {
  R = mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int m = 0; m < 3; m++) run(m, 256, 2);
  for (int m = 0; m < 3; m++) run(m, 10240, 2);
  run(UDP, 57344, 4);
  run(USPLICE, 57344, 4);
  run(TSPLICE, 229376, 1);
  run(TSPLICENT, 229376, 1);
}
