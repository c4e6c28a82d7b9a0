import sys,os,re,json,time,subprocess,tempfile,urllib.request,collections,signal,shutil
from pathlib import Path
sys.path.insert(0,'examples/shop'); import local
W,rate,secs=map(int,sys.argv[1:4]); V=os.environ.get('V')
def scrape(urls):
    c=collections.Counter()
    for u in urls:
        for l in urllib.request.urlopen(u,timeout=20).read().decode().splitlines():
            if l and l[0]!='#': k,v=l.rsplit(' ',1); c[k.replace('epochwright_','').replace('worker_','')]+=float(v)
    return c
def cpu(pids): return sum(sum(map(int,open(f'/proc/{p}/stat').read().rsplit(')',1)[1].split()[11:13])) for p in pids)/100
with tempfile.TemporaryDirectory() as d:
    d=Path(d)/'data'
    with local.cluster(d,f'--workers={W}',f'--gateways={1+W//8}','--port',os.environ.get('PORT','7400')):
        m=json.loads((d/'cluster.json').read_text())
        ws=[n for n in m['processes'] if n['name'].startswith('worker')]
        urls=[n['metrics'] for n in ws]; pids=[n['pid'] for n in ws]; rest=[n['pid'] for n in m['processes'] if n not in ws]
        L=subprocess.Popen(['target/release/epochwright-load',f'--dir={d}',f'--setup={local.HERE}/load/setup.ndjson','--template='+os.environ.get('T','examples/shop/load/sale.ndjson'),f'--rate={rate}',f'--duration={secs+5}s'],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
        def snap():
            c=scrape(urls); c['t']=time.time(); c['cpu']=cpu(pids); c['rest']=cpu(rest); c['load']=cpu([L.pid]); return c
        def row(a,b):
            x=lambda k:b[k]-a[k]; t=x('t'); n=max(1,x('requests_total{outcome="committed"}')+x('requests_total{outcome="aborted"}')); e=max(1,x('epoch_seconds_count')/W)
            one=x('finished_total{epochs="1"}'); shed=x('requests_total{outcome="shed"}'); dup=x('requests_total{outcome="duplicate"}')
            return f"{n/t:6.0f}/s runs {x('runs_total')/n:.2f} deferred {1-one/n:4.0%} serial {x('serial_total')/n:4.0%} calls/epoch {n/e:5.0f} ms/epoch {t/e*1e3:5.1f} steps {x('epoch_steps_sum')/W/e:.1f} shed {shed/n:.2f} dup {dup/n:.2f} us/call {x('cpu')/n*1e6:5.0f} cores w {x('cpu')/t:.1f} rest {x('rest')/t:.1f} load {x('load')/t:.1f} rec {x('recoveries_total'):.0f}"
        try:
            s=[snap()]
            for i in range(secs):
                time.sleep(1); s.append(snap())
                if V: print(i,row(*s[-2:]),flush=True)
                if os.environ.get('PERF') and i==secs-5: subprocess.Popen(['perf','record','-q','-F','999','-o',os.environ['TMPDIR']+'/perf.data','-p',','.join(map(str,pids)),'sleep','3'])
            print('ALL',W,rate,row(s[3],s[-1]),'la',int(os.getloadavg()[0]))
        finally: L.kill(); L.wait()
        out=Path(tempfile.gettempdir())/'shop-logs'; shutil.rmtree(out,ignore_errors=True); out.mkdir()
        why=collections.Counter()
        for f in d.rglob('worker*.log'):
            shutil.copy(f,out)
            for l in open(f):
                if l.startswith('WHY'): _,n,k=l.strip().split(' ',2); why[k]+=int(n)
        ep=[l for l in open(out/'worker-0.log') if l.startswith('EP')]; done='requests_total{outcome="committed"}'
        print(' k/s',*[int((b[done]-a[done])/(b['t']-a['t'])/1e3) for a,b in zip(s,s[1:])],f"held {sum('over=true' in l for l in ep)}/{len(ep)}",*[f'{k.split(" s")[0]}={n}' for k,n in why.most_common(2)])
