import sys,re,glob,collections as C,statistics as s
for r in sys.argv[1:]:
    E=C.defaultdict(list)
    for l in open(r+'.txt'):
        c=l.split()
        if c[0]=='E': E[int(c[4])].append((c[1],*map(int,c[5:])))
    ck=sorted({int(m) for f in glob.glob('runs/'+r+'/node*/w*.log') for m in re.findall(r'late epoch=(\d+)',open(f).read())}&set(E))[1:]
    print(r,ck); print('  offset  n period runs | mean: compute other queued blocked stolen | worst worker: compute queued blocked stolen, longest stretch')
    bins=[(-60,-30),(-30,-10),(-10,0),(0,1),(1,2),(2,3),(3,4),(4,6),(6,10),(10,15),(15,20),(20,25),(25,30),(30,40),(40,50),(50,60),(60,70),(70,85),(85,100),(100,130),(130,160)]
    for a,b in bins:
        es=[E[k+d] for k in ck for d in range(a,b) if len(E.get(k+d,[]))>=32]
        M=lambda i:s.mean(s.mean(w[i] for w in e) for e in es)/1e3
        X=lambda i:s.mean(max(w[i] for w in e) for e in es)/1e3
        print(f'{a:5} {len(es):4} {M(2):6.1f} {M(5)*1e3:5.0f} |',*(f'{M(i):5.2f}' for i in (6,7,8,9,10)),'|',*(f'{X(i):5.2f}' for i in (6,8,9,10,11)))
