import sys,collections as C,statistics as s
view=int(sys.argv[1]); R=[l.split() for l in sys.stdin]; G=C.defaultdict(lambda:C.defaultdict(dict)); cur={}; B=C.defaultdict(lambda:[0,0,0])
for w,m,t,k,*x in R:
    t=int(t); x=list(map(int,x))
    if k=='deliv': G[m][f'deliv v{x[0]} e{x[1]} s{x[2]}'].setdefault(w,t)
    if k=='sent': G[m][f'sent v{x[0]} e{x[1]} s{x[2]}'][w]=t
    if k in('began','applied','conf'):
        n=sum(1 for kk,v in G[m].items() if kk.startswith(f'{k} {x[0]} ') and w in v)
        if k!='conf': G[m][f'{k} {x[0]} #{n}'][w]=t
for m in sys.argv[2:]:
    g=G[m]; z=min(min(v.values()) for k,v in g.items() if f'v{view} ' in k); print(m)
    for k,v in sorted(g.items(),key=lambda i:s.median(i[1].values())):
        if -60e3<s.median(v.values())-z<130e3: print(f'  {k:26} n{len(v)} {(min(v.values())-z)/1e3:7.1f} {(s.median(v.values())-z)/1e3:7.1f} {(max(v.values())-z)/1e3:7.1f}')
    print('  conf',[(round((int(r[2])-z)/1e3,1),int(r[4])//1000) for r in R if r[3]=='conf' and r[0]==min(x[0] for x in R if x[1]==m)][:12])
