"""Times the refunds under one setting, and counts what the job did."""
import tempfile,contextlib,os,shutil,sys,glob,re,collections as c,statistics as st
os.chdir('examples/shop'); sys.path.insert(0,'.')
d=tempfile.mkdtemp(); tempfile.TemporaryDirectory=lambda:contextlib.nullcontext(d)
import refunds; refunds.main()
L=[l[l.index('DBG'):].split() for f in glob.glob(d+'/**/*.log',recursive=True) for l in open(f) if 'DBG' in l]
shutil.rmtree(d)
E=[l for l in L if l[1]=='ep' and len(l)==17]; n=lambda s:int(re.sub(r'\D','',s))
print('epochs',len({l[3] for l in E}))
for f in sorted({l[4] for l in E}):
    e=[l for l in E if l[4]==f]
    if len(e)>20: print(f,'bud,cost,start',[st.median_low(n(l[i]) for l in e) for i in(6,8,10)],'att,fin,runs,us',[sum(n(l[i]) for l in e) for i in(12,14,15,16)],'n',len(e))
S=sorted({int(l[2]):(int(l[4]),int(l[6])) for l in L if l[1]=='step'}.items())
print(' '.join(f'{t-S[0][0]}:{a}/{b}' for t,(a,b) in S[::len(S)//9+1]+S[-1:]))
print(*(f'{k}={v}' for k,v in c.Counter(''.join(l[2:6])+l[-1][5] for l in L if l[1]=='defer').most_common(7)))
