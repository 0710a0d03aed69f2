#!/bin/bash
# sw.sh "RATE:BITS,BITS:SECONDS ..." bench options. A phase with one variant is not reported.
plan=($1); shift
export SW_FILE=$(mktemp); mkdir $SW_FILE.d; echo 0:1 > $SW_FILE
steps=()
for p in "${plan[@]}"; do steps+=(--step rate=${p%%:*}000,warm-up=0,seconds=${p##*:}); done
./driftwood bench --plain "$@" "${steps[@]}" --rate 1000 --warm-up 0 --seconds 1 2>&1 | while read -r l; do
  case $l in
    "Step "*", at "*) n=${l#Step }; n=${n%%,*}; p=${plan[n-1]}; echo $p:$n > $SW_FILE; echo "$n $(date +%s)" >> $SW_FILE.t;;
    "Step "*) echo 0:1 > $SW_FILE; echo "$l" | sed -E 's/.*: *([0-9]+),.*offered, *([0-9]+),.* done.*p50 *([0-9.]+) ms, p99 *([0-9.]+).*busy ([0-9.]+) . ([0-9.]+), disk ([0-9]+) ms, stolen ([0-9]+).*/\1 done \2 p \3 \4 cpu \5 \6 disk \7 st \8/';;
    *wrong=*) echo "${l##*missed}";;
  esac
done
python3 - $SW_FILE.d <<'P'
import sys,glob,json,os,collections
G=collections.defaultdict(list)
for f in glob.glob(sys.argv[1]+'/*'): G[os.path.basename(f).split('_')[0]].append(json.load(open(f)))
for ph in sorted(G,key=lambda p:int(p.split(':')[-1])):
  print(ph.split(':')[0],'mean p50 p90 p99|turn us,batch us,record us,batches/s,pkts/s')
  for v,b in enumerate(ph.split(':')[1].split(',')):
    h=[sum(x) for x in zip(*[d[0][v] for d in G[ph]])]; n=sum(h) or 1
    def q(p):
      c=0
      for i,x in enumerate(h):
        c+=x
        if c>=p*n: return i*.02
      return 0
    N=[d[1][v] for d in G[ph] if d[1][v][2]>0]; s=[sum(x) for x in zip(*N)]; t=s[30]*.08
    m=lambda i:s[2*i+1]/max(1,s[2*i])/1000
    print('%s %.2f %.2f %.1f %.1f|%d %d %d %d %d'%(b,sum(i*x for i,x in enumerate(h))*.02/n,q(.5),q(.9),q(.99),m(0),m(1),m(2),s[2]/t,s[6]/t))
P
