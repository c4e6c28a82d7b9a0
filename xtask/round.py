"""One round of timings: `shop` or `rest`. SCALE shrinks every load, to try the script."""
import contextlib,json,os,random,shutil,subprocess as sp,sys,tempfile,time
from pathlib import Path
R=Path.cwd(); sys.path.insert(0,'examples/shop'); import local
S=float(os.environ.get('SCALE',1)); B=R/os.environ.get('BIN','target/release'); L=str(B/'larkspur'); LOAD=B/'epochwright-load'; P=os.environ.get('PORT','7400')
n=lambda x:str(int(x*S)); w=lambda x:['--workers',str(x if S==1 else 2),'--port',P]
def out(*a,**k):
    r=sp.run(list(map(str,a)),capture_output=True,text=True,timeout=100,**k)
    if r.returncode: raise RuntimeError(r.stdout[-100:]+r.stderr[-200:])
    return r.stdout
@contextlib.contextmanager
def part(name):
    print(name,end=': '); t=time.time()
    try:
        with tempfile.TemporaryDirectory() as d: yield Path(d)
    except Exception as e: print('FAILED',repr(e)[-300:],end='')
    print(f' [{time.time()-t:.0f}s]',flush=True)
def cpu(d):
    ps=[p for p in json.loads((d/'cluster.json').read_text())['processes'] if p['name'].startswith('worker')]
    return sum(sum(map(int,open(f"/proc/{p['pid']}/stat").read().rsplit(')')[-1].split()[11:13])) for p in ps)/100
def refunds(**env):
    with part(f'refunds {env}'):
        o=out(sys.executable,'examples/shop/refunds.py','--orders',n(50000),'--rate',n(5000),'--seconds',11,'--up',' '.join(w(16)),'--load',LOAD,env=os.environ|env)
        print(o.split('\n')[0].split('took')[1],o.split('so:')[1].strip(),end='')
def shop(rate,indexes):
    with part(f'shop {rate} idx={indexes}') as d:
        local.SHOP[-1]=str(local.HERE/'app.py')
        if not indexes:
            (d/'a').mkdir(); shutil.copy(local.HERE/'payments.py',d/'a'); local.SHOP[-1]=str(d/'a/app.py')
            (d/'a/app.py').write_text(''.join(l for l in open(local.HERE/'app.py') if not l.startswith(('    by_show =','    by_fan ='))))
        with local.cluster(d/'c',*w(20)):
            c=cpu(d/'c'); r=local.load(LOAD,d/'c',d/'h','--rate='+n(rate),'--duration=6s'); a=r['all']
            print(f"n {a['count']} p50 {a['p50_ms']:.0f} p99 {a['p99_ms']:.0f}",[round(i['p99_ms']) for i in r['timeline']],f"end {max(i+1+s['max_ms']/1e3 for i,s in enumerate(r['timeline'])):.1f} cpu {(cpu(d/'c')-c)/a['count']*1e6:.0f}",end='')
        if indexes and rate==20000: out(sys.executable,local.HERE/'check.py',d/'h','--only-answers'); print(' checked',end='')
def bench(d,load,rate,s):
    r=json.loads(out(L,'bench',load,'--dir',d,'--rate',n(rate),'--duration',f'{s}s','--closing-reads','20k')); c=r['committed']
    print(f" {load}@{rate} {c['per_second']:.0f}/s p50 {c['p50_ms']:.0f} p99 {c['p99_ms']:.0f} ref {r['refused']};",end='')
def python(load,rate):
    with part('py') as d:
        local.SHOP[-1]=str(R/'python/examples/larkspur.py')
        with local.cluster(d,*w(20),'--gateways','4'): bench(d,load,rate,5)
def follow(*a):
    with part(f'follow{a}'):
        print(out(sys.executable,'xtask/follow.py','--larkspur',L,'--rate',n(250000),'--seconds',15 if S==1 else 3,*a,*w(12)).replace('\n','|')[-520:],end='')
if sys.argv[1]=='shop':
    refunds(); refunds(EW_SHARE='0.5')
    for rate in 20000,40000,60000:
        for i in 1,0: shop(rate,i)
else:
    python('sale',250000); python('sale',150000)
    with part('5ms') as d, local.cluster(d,*w(12),'--step-delay','5ms',program=L):
        bench(d,'sale',250000,6); bench(d,'best-available',30000,6)
    with part('import') as d, local.cluster(d/'c',*w(12),program=L):
        (d/'r.csv').write_text('key,amount\n'+''.join(f'w{random.randrange(500000)},{random.randrange(1,10000)}\n' for _ in range(int(n(1e6)))))
        t=time.time(); out(L,'import',d/'r.csv','--name','march','--entity','wallet','--function','deposit','--dir',d/'c'); print(f'{1e6*S/(time.time()-t):.0f}/s',end='')
    follow(); follow('--no-follow')
