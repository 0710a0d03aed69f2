#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <fcntl.h>
#include <time.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <linux/aio_abi.h>
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
struct ring{unsigned id,nr,head,tail,m,c,i,h;struct io_event e[];};
// mode 0: independent, next batch 60us after; 1: independent at once; 2: lockstep one submit; 3: serial; 4: no record
int main(int c,char**v){int mode=atoi(v[1]);double rate=atof(v[2])/1000;long gap=atol(v[3])*1000;
 for(int p=0;p<4;p++) if(!fork()){
  char n[64],*buf=aligned_alloc(4096,1<<20);memset(buf,1,1<<20);int fd[3];
  for(int i=0;i<3;i++){sprintf(n,"f%d-%d",p,i);int fresh=access(n,F_OK);fd[i]=open(n,O_WRONLY|O_CREAT|O_DIRECT|O_DSYNC,0600);if(fresh)for(int k=0;k<(i?1:32);k++)write(fd[i],buf,1<<20);}
  aio_context_t ctx=0;syscall(SYS_io_setup,4,&ctx);volatile struct ring*r=(void*)ctx;
  long t0=now(),off=0,last=t0,wb=0,we=0,sub=0,ready=0,rounds=0,bns=0,ens=0,bt=0,et=0,subs=0;double lat=0;long from[4],to[4];long begun=0,synced=0,recording=0,durable=0;
  while(now()-t0<1000000000L){
   while(r->head!=r->tail){struct io_event e=r->e[r->head];r->head=(r->head+1)%r->nr;long t=now();
    if(e.data==0){wb=0;synced++;bns+=t-bt;ready=t+(mode==0?60000:0);}else{we=0;ens+=t-et;}
    if(e.data==1||mode==4){int i=durable++%4;lat+=(double)(to[i]-from[i])*(t-(to[i]+from[i])/2);rounds++;}}
   struct iocb cb[2],*l[2];int k=0;memset(cb,0,sizeof cb);long t=now();
   int idle=!wb&&!we&&t-last>=gap;
   int doe=mode!=4&&!we&&recording<synced&&(mode!=2||idle);
   int dob=!wb&&t>=ready&&t-last>=gap&&begun-durable<2&&(mode!=2||idle)&&(mode!=3||begun==durable);
   if(doe){cb[k].aio_data=1;cb[k].aio_fildes=fd[1+recording++%2];cb[k].aio_nbytes=4096;k++;we=1;et=t;}
   if(dob){long b=((long)((t-last)*rate)+4096)&~4095L;if(b>1<<20)b=1<<20;if(off+b>32<<20)off=0;cb[k].aio_fildes=fd[0];cb[k].aio_nbytes=b;cb[k].aio_offset=off;off+=b;k++;wb=1;from[begun%4]=last;to[begun++%4]=t;last=t;bt=t;}
   for(int i=0;i<k;i++){cb[i].aio_lio_opcode=IOCB_CMD_PWRITE;cb[i].aio_buf=(long)buf;l[i]=cb+i;}
   if(k){syscall(SYS_io_submit,ctx,k,l);sub+=now()-t;}
  }
  if(p==0)printf("mode %d gap %4ld: rounds %5ld latency %4.0f us batch %4ld rec %4ld submit/round %.1f us\n",mode,gap/1000,rounds,lat/1e12,bns/rounds/1000,ens/rounds/1000,sub/1000.0/rounds);
  exit(0);}
 while(wait(0)>0);}
