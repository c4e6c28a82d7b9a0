import sys,collections as C,statistics as s
for r in sys.argv[1:]:
    E=C.defaultdict(list)
    for l in open(r+'.txt'):
        c=l.split()
        if c[0]=='E': E[int(c[3]),int(c[4])].append((c[2],*map(int,c[5:])))
    K=sorted(E)
    for i,k in enumerate(K):
        if i>5 and K[i-1][0]!=k[0]:
            print(r,'view',k[0], sorted({w[0] for w in E[K[i-3]]}),'->',sorted({w[0] for w in E[K[min(i+2,len(K)-1)]]}))
            for j in K[i-4:i+8]:
                e=E[j]; M=lambda i:s.mean(w[i] for w in e)/1e3; X=lambda i:max(w[i] for w in e)/1e3
                print(f'  {j} n{len(e)} period {s.median(w[2] for w in e)/1e3:6.1f} s1 {M(3):5.1f}/{X(3):5.1f} applied {M(4):5.1f} runs {M(5)*1e3:5.0f}/{X(5)*1e3:5.0f} |',*(f'{M(i):5.1f}' for i in (6,7,8,9,10)),'|',*(f'{X(i):5.1f}' for i in (6,8,9,10,11)),max(e,key=lambda w:w[6])[0])
