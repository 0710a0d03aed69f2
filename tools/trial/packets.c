// LoopPrices' pattern in C: two threads, N links, one 300-byte packet each way on each, then both sleep.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>
static double t(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int n,x[64],y[64],e1,e2;volatile int stop;double nodeUs;
void*node(void*_){char b[4096];struct epoll_event es[64];while(!stop){struct timespec w={0,50000000};int m=epoll_pwait2(e2,es,64,&w,0);
 for(int i=0;i<m;i++)recv(es[i].data.fd,b,4096,0);for(int i=0;i<m;i++)send(es[i].data.fd,b,304,0);}nodeUs=t(CLOCK_THREAD_CPUTIME_ID);return 0;}
int main(int c,char**v){n=atoi(v[1]);int on=1,l=socket(AF_INET,SOCK_STREAM,0);struct sockaddr_in a={AF_INET,0,{htonl(INADDR_LOOPBACK)}};socklen_t s=sizeof a;
 bind(l,(void*)&a,s);getsockname(l,(void*)&a,&s);listen(l,99);e1=epoll_create1(0);e2=epoll_create1(0);
 for(int i=0;i<n;i++){x[i]=socket(AF_INET,SOCK_STREAM,0);connect(x[i],(void*)&a,s);y[i]=accept(l,0,0);setsockopt(x[i],6,TCP_NODELAY,&on,4);setsockopt(y[i],6,TCP_NODELAY,&on,4);
  struct epoll_event e={EPOLLIN,{.fd=x[i]}};epoll_ctl(e1,1,x[i],&e);e.data.fd=y[i];epoll_ctl(e2,1,y[i],&e);}
 pthread_t p;pthread_create(&p,0,node,0);char b[4096];struct epoll_event es[64];long k=0;double t0=t(CLOCK_MONOTONIC),c0=t(CLOCK_THREAD_CPUTIME_ID);
 while(t(CLOCK_MONOTONIC)-t0<2e6){double due=t(CLOCK_MONOTONIC)+100*n;for(int i=0;i<n;i++,k++)send(x[i],b,304,0);
  for(double left;(left=due-t(CLOCK_MONOTONIC))>0;){struct timespec w={0,left*1000};for(int m=epoll_pwait2(e1,es,64,&w,0);m-->0;)recv(es[m].data.fd,b,4096,0);}}
 double pu=t(CLOCK_THREAD_CPUTIME_ID)-c0;stop=1;pthread_join(p,0);printf("C %d links: node %.1f program %.1f\n",n,nodeUs/k,pu/k);}
