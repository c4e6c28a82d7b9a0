import sys,collections as C
heir=sys.argv[1]; first=int(sys.argv[2]); cur={}; T=C.defaultdict(lambda:C.defaultdict(float)); N=C.Counter(); big=[]
for l in sys.stdin:
    w,m,t,k,*x=l.split(); x=list(map(int,x))
    if k=='began': cur[w]=x[0]-first
    d=cur.get(w,-1)
    if d<0: continue
    key=(d.bit_length(),m==heir); t=T[key]
    if k=='began': N[key]+=1
    if k=='applied': t['runs']+=x[1]
    if k=='work':
        t['ran%d'%x[0]]+=x[2]; t['q']+=x[3]
        if x[0] and x[4]:
            b=max(0,x[1]-x[2]-x[3]); t['b%d'%x[0]]+=b
            if m==heir and b>300: big.append((d,w,x[0],b,x[2]))
for k in sorted(T): print(k,' '.join(f'{n} {T[k][n]/N[k]:6.0f}' for n in 'runs ran1 ran2 ran3 q b1 b2 b3'.split()))
print(len(big),big[:30])
