import sys,re,collections
# perf script --show-switch-events: long absences of a thread, by the stack at which it left
last={};out={};res=[];cur=None
for l in sys.stdin:
    m=re.match(r'\s*(\S.*?)\s+(\d+)\s+(?:\[\d+\]\s+)?(\d+\.\d+):\s*(.*)',l)
    if m:
        t,ts,r=m[2],float(m[3]),m[4]
        if 'SWITCH OUT' in r: out[t]=(ts,'preempt' in r)
        elif 'SWITCH IN' in r and t in out:
            d=ts-out[t][0]; st=last.get(t,[])
            if d>0.002 and not any('ep_poll' in s or 'epoll' in s for s in st): res.append((d,ts,out[t][1],st))
        else: cur=last[t]=[]
    elif l.strip() and cur is not None: cur.append(l.split(None,1)[1].rsplit(' (',1)[0].split('+0x')[0].split('(')[0])
g=collections.defaultdict(list)
for d,ts,p,st in res:
    u=[s for s in st if '::' in s][:6] if not p else []
    g[('PREEMPTED' if p else ' < '.join(u or st[1:8]))].append((round(d*1000,1),int(ts-res[0][1])))
for k,v in sorted(g.items(),key=lambda kv:-sum(x for x,_ in kv[1]))[:12]: print(len(v),sorted(v)[::-1][:6],k[:400])
