import sys,re,glob,collections as C,statistics as s
for r in sys.argv[1:]:
    E=C.defaultdict(list)
    for l in open(r+'.txt'):
        c=l.split()
        if c[0]=='E': E[int(c[4])].append((c[1]+c[2][4:].rjust(3,'@'),*map(int,c[5:])))
    ck=sorted({int(m) for f in glob.glob('runs/'+r+'/node*/w*.log') for m in re.findall(r'late epoch=(\d+)',open(f).read())}&set(E))
    K=[e for e in sorted(E)[3:-3] if len(E[e])==32]; P={e:s.median(w[2] for w in E[e])/1e3 for e in K}; med=s.median(P.values())
    # excess over what the epoch's input explains
    X={e:P[e]-(.55*med+.45*P.get(e-1,med)) for e in K}
    top=sorted(K,key=lambda e:-X[e])[:len(K)//50]; why=C.Counter(); ex=C.defaultdict(list)
    for e in top:
        ws=E[e]; ex_=lambda i:max(w[i] for w in ws)-s.median(w[i] for w in ws)
        c={'compute':ex_(6),'other':ex_(7),'queued':ex_(8)-2000,'blocked':ex_(9),'stolen':ex_(10)}; k=max(c,key=c.get)
        if c[k]/1e3<X[e]/3: k='wire/wake'
        why[k]+=1
        if k=='compute': w=max(ws,key=lambda w:w[6]); ex[k].append((e,w[0],w[11]//1000))
    print(r,f'median {med:.1f} least excess {X[top[-1]]:.1f}',why, ck); print('  ',sorted(ex['compute']))
