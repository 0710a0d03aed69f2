"""Scratch: what the probes of a run say, for each step and variant."""
import sys,glob,array,collections as C
H=C.defaultdict(dict);ev=[]
for f in glob.glob(sys.argv[1]+'/p*'):
    a=array.array('q');a.frombytes(open(f,'rb').read())
    for i in range(0,len(a),4):
        k,id,x,t=a[i:i+4]
        if not k:break
        if k<=5 or k==12: H[id][k]=(t,x)
        else: ev.append((k,id,x,t))
S=230_000_000;N=5
def var(t): return t//S%N if 15e6<t%S<S-15e6 else -1
def q(v,p): v=sorted(v); return v[int(p*(len(v)-1))]/1e6 if v else 0
def d(v,*ps): return '/'.join('%.1f'%q(v,p) for p in ps)
tags=C.defaultdict(list)
for h in H.values():
    if len(h)==6: tags[h[12][1]].append(h)
print('variant p99 | plain p50/99, hand-off p50/80, migration p50 | % of tail | start,read,commit,receive,publish: all; tail | turns/s, linger, leases, empty')
tot=lambda h:h[5][0]-h[1][1]
for tag,every in sorted(tags.items()):
    if tag%2==0 or len(every)<40000: continue
    t0=min(h[1][0] for h in every);t1=max(h[1][0] for h in every)
    W=C.defaultdict(list)
    for e in ev:
        if t0<e[3]<t1: W[var(e[2] if e[0] in(6,7) else e[3]),e[0]].append(e)
    for v in range(N):
        hs=[h for h in every if var(h[1][1])==v]
        pl=[t-x for k,id,x,t in W[v,6]];mg=[t-x for k,id,x,t in W[v,7]]
        al=[tot(h) for h in hs]+pl*19+mg;cut=q(al,.99)*1e6
        sl=[h for h in hs if tot(h)>cut];n=len(al)/100
        o='%d %.1f|%s'%(v,cut/1e6,d(pl,.5,.99))
        if hs:
            o+=' %s %s|%d %d %d|'%(d([tot(h) for h in hs],.5,.8),d(mg,.5),1900*sum(x>cut for x in pl)/n,100*len(sl)/n,100*sum(x>cut for x in mg)/n)
            o+=';'.join(' '.join('%.2f'%(sum(f(h) for h in g)/len(g)/1e6) for f in(lambda h:h[1][0]-h[1][1],lambda h:h[2][0]-h[1][0],lambda h:h[3][0]-h[2][0],lambda h:h[4][0]-h[3][0],lambda h:h[5][0]-h[4][0])) for g in(hs,sl or hs))
        T=W[v,13];o+='|%d %.2f'%(len(T)/6/((t1-t0)/1e9/N*200/230),sum(e[1] for e in T)/len(T)/1e6)
        if hs: o+=' %.1f %.1f'%(len(W[v,9])/len(hs),sum(e[1]==0 for e in W[v,9])/len(hs))
        if v==0:
            rest=pl*19+mg
            noreceive=lambda h:tot(h)-max(0,h[4][0]-h[3][0])
            early=lambda h:0 if h[5][1] else max(0,h[5][0]-h[4][0]-(h[2][0]-h[1][0]))
            o+='\n lost %d%%; p99 if no receive, losers read, both: '%(100*sum(1-h[5][1] for h in hs)/len(hs))+' '.join('%.1f'%q(rest+[f(h) for h in hs],.99) for f in(noreceive,lambda h:tot(h)-early(h),lambda h:noreceive(h)-early(h)))
        print(o)
