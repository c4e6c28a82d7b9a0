"""ways.py DUMP LOGS...: the epochs after each checkpoint, by the way in which its encoders ran."""
import sys,re,collections as C,statistics as s
E=C.defaultdict(list); way={}; W=C.defaultdict(list)
for l in open(sys.argv[1]):
    c=l.split()
    if c[0]=='E': E[int(c[4])].append(tuple(map(int,c[5:])))
for f in sys.argv[2:]:
    t=open(f,errors='replace').read()
    way.update((int(e),int(w)) for e,w in re.findall(r'XC (\d+) (\d+)\n',t))
    for k,w,d in re.findall(r'XW (\w+) (\d+) \d+ (\d+)\n',t): W[k,int(w)].append(int(d)/1e3)
q=lambda v,p:sorted(v)[int(p*(len(v)-1))]
ck=[k for k in sorted(way) if k in E]; R=C.defaultdict(list)
for k,nx in zip(ck[1:],ck[2:]):
    t=0; A=[];B=[]
    for e in range(k,nx):
        if not E.get(e): continue
        p=s.median(w[1] for w in E[e])/1e3; t+=p
        (A if t<900 else B).append((p,max(w[7] for w in E[e])/1e3))
    if A and B: R[way[k]].append((A,B))
met=lambda A:sum(p*p for p,_ in A)/sum(p for p,_ in A)
se=lambda v:f'{s.mean(v):.2f}±{s.stdev(v)/len(v)**.5:.2f}' if len(v)>1 else '-'
for w in sorted(R):
    r=R[w]; print('way',w,'n',len(r))
    for i,n in enumerate(('first 0.9 s','later')):
        v=[x for a in r for x in a[i]]
        print(f'  {n}: met',se([met(a[i]) for a in r]),'p50/99',*(f'{q([p for p,_ in v],x):.1f}' for x in(.5,.99)),'worst queued',se([s.mean(x for _,x in a[i]) for a in r]),f'p99 {q([x for _,x in v],.99):.1f}')
    print('  first/later',se([met(a)/met(b) for a,b in r]),*(f'{k} n {len(W[k,w])} ms {q(W[k,w],.5):.0f}/{max(W[k,w]):.0f}' for k in('save','merge') if W[k,w]))
