import sys,os,array,time,collections as C
# kan.py START END (monotonic s)
d=os.environ['KDIR'];V=os.environ.get('KV','-').split('/')
bs=range(int(float(sys.argv[1])*100),int(float(sys.argv[2])*100))
P=[]
for f in sorted(os.listdir(d),key=int):
    a=array.array('q');a.frombytes(open(d+'/'+f,'rb').read());P.append(a)
g=lambda p,b,k,j:p[((b&32767)*16+k)*4+j]
S=lambda ps,B,k,j:sum(g(p,b,k,j) for p in ps for b in B)
M=lambda ps,B,k:max(g(p,b,k,3) for p in ps for b in B)
A=lambda ps,B,k,j=0:S(ps,B,k,j+1)/max(1,S(ps,B,k,j))
N=[p for p in P if S([p],bs,0,0)];L=[p for p in P if S([p],bs,7,0)]
def line(n,B):
    if not B: return
    c=max(1,S(L,B,7,0));m=sorted(A(L,[b],7) for b in B)
    print('%s %.1f/%.1f >7:%.1f >10:%.1f T%d d%d+%d'%(n,m[len(m)//2]/1e3,m[len(m)*9//10]/1e3,100*S(L,B,9,0)/c,100*S(L,B,8,0)/c,max(A([p],B,0,1) for p in N),A(N,B,3),A(N,B,4)))
var=lambda s:(s+(s//len(V)*2654435761>>13))%len(V)
for i,v in enumerate(V): line(v,[b for b in bs if var(b//25)==i and 3<=b%25<24])
mk=lambda b:S(N,[b],5,1)>len(N)*1e6
ck=lambda b:S(N,[b],6,0)>0
for x in(0,1):
  for y in(0,1):
    B=[b for b in bs if mk(b)==x and ck(b)==y];line('gc%d ck%d %d%%'%(x,y,100*len(B)/len(bs)),B)
B=[b for b in bs if S(N,[b],12,0)];line('zero %d%%'%(100*len(B)/len(bs)),B)
print('busy/gc/T',' '.join('%d/%d/%d'%(S([p],bs,0,1)/len(bs)/100,S([p],bs,5,1)/len(bs)/1e5,A([p],bs,0,1)) for p in N),'pl %d/%d/%d'%(S(L,bs,1,1)/len(bs)/100/len(L),A(L,bs,1,1),A(L,bs,2,1)),'w/s %d thr %d*%d'%(S(N,bs,3,0)*100/len(bs),S(N,bs,11,0)*100/len(bs),A(N,bs,11)))
why=C.Counter()
for b in bs:
    n=S(L,[b],8,0)
    if n:
        W=[b-1,b,b+1];t,o,dk,pl=M(N,W,0),M(N,W,10),max(M(N,W,3),M(N,W,4)),M(L,W,2);m=max(t,dk-1500,pl)
        why['none' if m<3500 else ('off' if o>t/2 else 'turn') if m==t else 'plan' if m==pl else 'disk']+=n
print('why',' '.join('%s:%.2f'%(k,100*v/S(L,bs,7,0)) for k,v in why.most_common()))
for n,ps,k in(('turns',N,0),('plgaps',L,2),('disk',N,3)): print(n,[sum(g(p,b,k,3)>x for p in ps for b in bs) for x in(2500,5000,10000,20000)],end=' ')
print()
