"""look.py DIR VIEW...: reads the probes. A view is `s` (every second) or FROM-TO, in seconds since the load began."""
import collections, glob, sys
import numpy as np
T = np.dtype([("t", "i8"), ("k", "i4"), ("s", "i4"), ("a", "i8")])
procs = {}
for f in sorted(glob.glob(sys.argv[1] + "/p*"), key=lambda f: int(f.rsplit("/p", 1)[1])):
    e = np.memmap(f, T, "r"); n = 0
    while n < len(e) and e["t"][n] != 0: n += 4096
    e = np.array(e[:n]); e = e[e["t"] != 0]
    procs[f.rsplit("/p", 1)[1]] = {k: e[e["k"] == k] for k in range(32)}
nodes = {p: v for p, v in procs.items() if len(v[8])}
planners = {p: v for p, v in procs.items() if len(v[17])}
R = np.concatenate([v[17] for v in planners.values()]); R = R[np.argsort(R["a"])]
t0 = R["a"][0]; lat = (R["t"] - R["a"]) / 1e6
def cut(e, a, b): return e[(e["t"] >= a) & (e["t"] < b)]
def every(k, a, b): return np.concatenate([cut(v[k], a, b) for v in nodes.values()])
def dur(e): return (e["t"] - e["a"]) / 1e6
def pc(x, p): return np.percentile(x, p) if len(x) else 0
def f(xs, d=2): return "/".join(f"{x:.{d}f}" for x in xs)
if "s" in sys.argv[2:] or "S" in sys.argv[2:]:
    step = 1 if "s" in sys.argv else 4
    print("s k/s p50 p99|sync99 max|MB log zero ckpt|maxturn node planner")
    for s in range(0, int((R["a"][-1] - t0) / 1e9), step):
        a = t0 + s * 10**9; b = a + step * 10**9; m = (R["a"] >= a) & (R["a"] < b); w = dur(every(8, a, b))
        print(s, f"{m.sum()*.016/step:.0f} {pc(lat[m],50):.1f} {pc(lat[m],99):.0f}|{pc(w,99):.1f} {pc(w,100):.0f}|"
              + " ".join(f"{every(k,a,b)['s'].sum()/1e6/step:.0f}" for k in (8, 10, 11))
              + f"|{pc(dur(every(1,a,b)),100):.0f} {max(pc(dur(cut(v[1],a,b)),100) for v in planners.values()):.0f}")
if "k" in sys.argv:
    end = int((R["a"][-1] - t0) / 1e9)
    print("p99 from 14 s", " ".join(f"{pc(lat[(R['a'] - t0) // 10**9 == s], 99):.0f}" for s in range(14, end)))
    for k, name in ((25, "leads"), (26, "votes")): print(name, " ".join(f"{(e['t']-t0)/1e9:.1f}:{e['s']}" for e in np.sort(every(k, t0, 2**62), order="t")))
    last = list(nodes.values())[-1]
    print(f"first turn {(last[1]['t'][0]-t0)/1e9:.1f} lagMB", " ".join(f"{pc(cut(last[20], t0+s*10**9, t0+(s+2)*10**9)['a'],100)/1e6:.0f}" for s in range(20, end, 2)))
def first_at(e, idx):
    if not len(e): return np.full(len(idx), 2**62)
    i = np.searchsorted(np.maximum.accumulate(e["a"]), idx)
    return np.where(i < len(e), e["t"][np.minimum(i, len(e) - 1)], 2**62)
for view in (v for v in sys.argv[2:] if "-" in v):
    a, b = (t0 + int(float(x) * 1e9) for x in view.split("-")); S = (b - a) / 1e9
    m = (R["a"] >= a) & (R["a"] < b); L = lat[m]; due = R["a"][m]; p99 = pc(L, 99); slow = L >= p99; n = 16 * len(L)
    print(f"#{view} {n/S/1e3:.0f}k p50/90/99/99.9 {f([pc(L,p) for p in (50,90,99,99.9)],1)}")
    starts = every(21, a, b); starts = starts[np.unique(starts["a"], return_index=True)[1]]
    if "v" in sys.argv:
        for variant in np.unique(starts["s"]):
            each, marks = [], []
            for x, y in zip(starts, starts[1:]):
                if x["s"] != variant: continue
                each.append(L[(due >= x["t"]) & (due < y["t"])]); marks.append((every(22, x["t"], y["t"])["t"].max(initial=x["t"]) - x["t"]) / 1e9)
            if each: print(f"v{variant}", f([pc(np.concatenate(each), p) for p in (50, 90, 99)], 1), "p99s", f([pc(x, 99) for x in each], 1), f"mark {np.mean(marks):.2f}s of {np.mean([len(x) for x in each])*S/len(L):.2f}")
    if "reaps" in sys.argv:
        settled = due % 211_000_000 > 15_000_000
        for way in range(3):
            mine = settled & (due // 211_000_000 % 3 == way)
            each = [pc(L[mine & (due // 211_000_000 == i)], 99) for i in np.unique(due[mine] // 211_000_000)]
            print(f"reap{way}", f([pc(L[mine], p) for p in (50, 90, 99)]), "slices' p99", f([pc(each, p) for p in (25, 50, 75, 90)], 1))
    if "ckpt" in sys.argv:
        near = []
        for v in nodes.values():
            turns = cut(v[1], a, b); own = v[24]["t"]
            if len(own): near.append((dur(turns), abs(own[np.minimum(np.searchsorted(own, turns["a"]), len(own) - 1)] - turns["a"]) < 1e7))
        d, own = (np.concatenate(x) for x in zip(*near))
        print(f"own ckpt {100*d[own].sum()/d.sum():.0f}% of time; %time in turns>1.5ms in it, out of it", f([100 * d[m & (d > 1.5)].sum() / d[m].sum() for m in (own, ~own)], 1), "hurry", f(np.percentile(every(24, a, b)["s"], [50, 90]), 0))
    if "phases" in sys.argv:
        parts = collections.defaultdict(list)
        for x, y in zip(starts, starts[1:]):
            swept = every(22, x["t"], y["t"])["t"]; ended = every(23, x["t"], y["t"])["t"]
            if not len(swept) or not len(ended): continue
            edges = np.concatenate([np.linspace(x["t"], swept.min(), 7), np.linspace(swept.min(), ended.max(), 5)[1:], [y["t"]]])
            for i in range(11): parts[i].append(L[(due >= edges[i]) & (due < edges[i + 1])])
        print("mark x6, sweep x4, rest: p50:p99", " ".join(f"{pc(np.concatenate(x),50):.1f}:{pc(np.concatenate(x),99):.0f}" for x in parts.values()), "s", f([np.mean([len(y) for y in parts[i]])*S/len(L)*k for i, k in ((0, 6), (6, 4), (10, 1))]))
    if "q" in sys.argv: continue
    rows = []
    for p, v in nodes.items():
        for g in np.unique(cut(v[3], a, b)["s"]):
            G = lambda w, k: w[k][w[k]["s"] == g]
            fr = cut(G(v, 3), a, b)["t"]; P = G(v, 2); i = np.minimum(np.searchsorted(P["t"], fr), len(P) - 1); idx = P["a"][i]
            fs = [w for q, w in nodes.items() if q != p and len(cut(G(w, 4), a, b))]
            if not fs: continue
            got = np.array([first_at(G(w, 4), idx) for w in fs]); ack = np.array([first_at(G(w, 5), idx) for w in fs]); q = ack.argmin(0); j = np.arange(len(idx))
            rows.append(np.diff([fr, P["t"][i], got[q, j], ack[q, j], first_at(G(v, 6), idx), first_at(G(v, 7), idx)], axis=0).T / 1e6)
    C = np.concatenate(rows); C = C[(abs(C) < 1e5).all(1)]; tot = C.sum(1)
    print("commit propose/arrive/durable/heard/applied", f(C.mean(0)), "slowest", f(C[tot >= pc(tot, 99)].mean(0)))
    W = [dur(cut(v[1], a, b)) for v in nodes.values()]
    print("loop busy", f([w.sum() / S / 10 for w in W], 0), "turn", f([(w * w).sum() / max(1e-9, w.sum()) for w in W]), "gc%", f([dur(cut(v[15], a, b)).sum() / S / 10 for v in nodes.values()], 0), "work%", f([dur(cut(v[16], a, b)).sum() / S / 10 for v in nodes.values()], 0), "lagKB", f([pc(cut(v[20], a, b)["a"], 99) / 1e3 for v in nodes.values()], 0))
    w = dur(every(8, a, b)); r = dur(every(9, a, b))
    print(f"batch {len(w)/S:.0f}/s {f([w.mean(),pc(w,99),w.max()])} rec {f([r.mean(),pc(r,99)])} bythread {len(every(12,a,b))/S:.0f}/s entries {len(every(2,a,b))/S:.0f}/s B/replan entry/log/padded/rec/zero/ckpt", f([every(k, a, b)["s"].sum() / n for k in (18, 19, 8, 9, 10, 11)], 0))
    bins = lambda t: np.clip((t - a) // 10**6, 0, int(S * 1000)).astype(int)
    def cover(es, least):
        c = np.zeros(int(S * 1000) + 2)
        es = es[dur(es) > least]; np.add.at(c, bins(es["a"]), 1); np.add.at(c, bins(es["t"]) + 1, -1)
        return np.cumsum(c) > 0
    def dense(k, share):
        e = every(k, a, b); c = np.zeros(int(S * 1000) + 2); np.add.at(c, bins(e["t"]), dur(e))
        return np.convolve(c, np.ones(20) / 20, "same") > share * len(nodes)
    causes = {"plannerturn>2": cover(np.concatenate([cut(v[1], a, b) for v in planners.values()]), 2), "nodeturn>2": cover(every(1, a, b), 2), "sync>3": cover(np.concatenate([every(8, a, b), every(9, a, b)]), 3),
              "bulk>3": cover(np.concatenate([every(10, a, b), every(11, a, b)]), 3), "gc": dense(15, .08), "ckpt": dense(11, .002), "zero": dense(10, .002)}
    def near(c, sel):
        s = np.concatenate([[0], np.cumsum(c)]); x = bins(due[sel]); return 100 * np.mean(s[np.minimum(x + 8, len(c))] > s[np.maximum(x - 2, 0)])
    print("%all:slow", " ".join(f"{k} {near(c, L>0):.0f}:{near(c, slow):.0f}" for k, c in causes.items()))
    seen = collections.defaultdict(list)
    for line in open(sys.argv[1] + "/threads"):
        x = line.split()
        if len(x) == 6 and a <= int(x[0]) <= b: seen[x[1], x[2]].append(x)
    for label, group in (("nodes", nodes), ("planners", planners)):
        use = collections.defaultdict(lambda: np.zeros(2))
        for (p, _), xs in seen.items():
            if p in group and len(xs) > 1: use[xs[-1][3].replace("driftwood-", "")[:8]] += [100 * (int(xs[-1][c]) - int(xs[0][c])) / (int(xs[-1][0]) - int(xs[0][0])) / len(group) for c in (4, 5)]
        print(label, "run/wait%", " ".join(f"{k} {f(u,0)}" for k, u in sorted(use.items(), key=lambda x: -x[1][0]) if u[0] > 1.5))
if "perf" in sys.argv or "raft" in sys.argv:
    import re
    def short(sym):
        x = re.search(r"([\w$]+)\.([\w$<>]+)\(", sym)
        return x[1] + "." + x[2] if x and "driftwood" in sym.split("(")[0].split(" ")[-1] else None
    samples = []
    for block in open(sys.argv[1] + "/stacks").read().split("\n\n"):
        lines = block.strip().split("\n")
        if len(lines) < 2: continue
        pid, t = lines[0].split()[:2]; syms = [l.strip().partition(" ")[2] for l in lines[1:]]
        turns = nodes[pid][1]; t = int(float(t.rstrip(":")) * 1e9); i = min(np.searchsorted(turns["t"], t), len(turns) - 1)
        ours = [x for x in map(short, syms) if x]
        samples.append((pid, i, (turns["t"][i] - turns["a"][i]) / 1e6, ours, syms, t))
    def shares(sel, key):
        c = collections.Counter(k for s in sel for k in key(s))
        return collections.defaultdict(float, {k: 100 * v / len(sel) for k, v in c.items()})
    inside = lambda s: set(s[3]) | ({"FAULT"} if any("page_fault" in y for y in s[4]) else set())
    leaf = lambda s: [(s[3] or ["-"])[0] + ("" if short(s[4][0]) else "*")]
    long = [s for s in samples if s[2] > 1.5]
    print(f"long {100*len(long)/len(samples):.1f}%")
    if "perf" in sys.argv:
        for key, most in ((inside, 16), (leaf, 12)):
            L, A = shares(long, key), shares([s for s in samples if .2 < s[2] <= 1], key)
            print(" ".join(f"{k} {L[k]:.0f}:{A[k]:.0f}" for k in sorted(list(L), key=lambda k: A[k] - L[k])[:most]))
        by = collections.defaultdict(list)
        for s in long: by[s[:2]].append(s)
        tops = collections.Counter(collections.Counter(leaf(s)[0] for s in ss).most_common(1)[0][0] for ss in by.values() if len(ss) > 3 and collections.Counter(leaf(s)[0] for s in ss).most_common(1)[0][1] > len(ss) / 2)
        print(len(by), "turns; ruled by", tops.most_common(6), "sampled", f"{len(long)*.4/sum(ss[0][2] for ss in by.values()):.2f}")
    else:
        A = shares(long, leaf)
        print(" ".join(f"{k} {A[k]:.1f}" for k in sorted(A, key=lambda k: -A[k])[:55]))
