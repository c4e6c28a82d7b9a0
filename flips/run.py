import json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request, re
T='/tmp/flips'
def get(url):
    try: return urllib.request.urlopen(url,timeout=2).read().decode()
    except Exception: return ''
def segs(): 
    l=[x.split() for x in open('/proc/net/netstat') if x.startswith('TcpExt')]; return int(dict(zip(*l))['TCPOrigDataSent'])
def thread(pid,name=None):
    cpu=sw=0
    for t in os.listdir(f'/proc/{pid}/task'):
        try:
            if (name is None and t==str(pid)) or open(f'/proc/{pid}/task/{t}/comm').read().strip()==name:
                s=open(f'/proc/{pid}/task/{t}/schedstat').read().split(); cpu+=int(s[0]); sw+=int(s[2])
        except OSError: pass
    return cpu,sw
def run(binary,env={},bench=None,workers=8,machines=2,gateways=3,rate=20000,secs=6,delay='1ms',sync=3000,noise=None,use=None):
    d=tempfile.mkdtemp(dir=T); P={}; e={k:v for k,v in os.environ.items() if 'proxy' not in k.lower()}; e.update(env,EPOCHWRIGHT_MEMORY_RESERVE='0')
    def spawn(n,*w,**x): P[n]=subprocess.Popen([binary,*w],env={**e,**x},stdout=open(f'{d}/{n}.log','w'),stderr=subprocess.STDOUT)
    A=lambda n:f'127.0.0.1:{26000+n}'; reps=','.join(A(10+i) for i in range(3)); log=['--log','embedded://'+reps]
    try:
        for i in range(3): spawn(f'log{i}','log','--listen',A(10+i),'--dir',f'{d}/log{i}','--replicas',reps,LD_PRELOAD=f'{T}/slow-sync.so',SYNC_US=str(sync))
        spawn('c','coordinator','--listen',A(15),*log,'--expect-workers',str(workers))
        for g in range(gateways): spawn(f'g{g}','gateway','--listen',A(g),*log,'--threads','2')
        os.mkdir(f'{d}/store')
        for w in range(workers): spawn(f'w{w}','worker','--name',f'w{w:02}','--listen',A(20+w),*log,'--store',f'{d}/store','--coordinators',A(15),'--data-dir',f'{d}/w{w}','--machine',f'm{w*machines//workers:02}',*(['--step-delay',delay] if delay else []))
        st=lambda:json.loads(get(f'http://{A(0)}/v1/status') or '{}')
        end=time.time()+60
        while not (len(st().get('workers',[]))==workers and st()['checkpoint_epoch']): assert time.time()<end; time.sleep(.2)
        b=P['b']=subprocess.Popen([bench or binary,'bench','sale','--gateways',','.join(f'http://{A(g)}' for g in (use or range(gateways))),'--rate',str(rate),'--duration',f'{secs}s','--fans','20k','--closing-reads','500','--threads','2','--timeline','100ms','--start-on-input'],env=e,stdin=subprocess.PIPE,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
        while 'Ready.' not in (l:=b.stdout.readline()): assert l
        side=None
        if use: side=P['s']=subprocess.Popen([bench or binary,'bench','transfer','--gateways',f'http://{A(noise)}','--rate',str(rate//2),'--duration',f'{secs+3}s','--fans','1k','--closing-reads','10','--threads','1'],env=e,stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL); time.sleep(1.5)
        def snap(): return [segs(),st()['epoch'],*[sum(x) for x in zip(*[thread(P[f'g{g}'].pid) for g in range(gateways)])],*[sum(x) for x in zip(*[thread(P[f'w{w}'].pid) for w in range(workers)])]]
        s0=snap(); v0=st()['view']; time.sleep(1-time.time()%1); b.stdin.close(); end=time.time()+secs; r=random.Random(1)
        while time.time()<end:
            if noise is None: time.sleep(.05); continue
            P[f'g{noise}'].send_signal(signal.SIGSTOP); time.sleep(r.expovariate(1/.02)); P[f'g{noise}'].send_signal(signal.SIGCONT); time.sleep(r.expovariate(1/.03))
        s=[y-x for x,y in zip(s0,snap())]; views=st()['view']-v0
        out=b.stdout.read().splitlines(); rep=json.loads(next(l for l in out if l.startswith('{'))); c=rep['committed']
        S={x['name']:x for x in (rep.get('breakdown') or {}).get('stages',[])}; key=next(k for k in next(iter(S.values())) if 'mean' in k)
        m=lambda *n:sum(S[x][key] for x in n if x in S)
        if 'FLIP' in env:
            import statistics as Z
            t=rep['timeline']; pairs=[(t[i+1:i+4],t[i+6:i+9]) for i in range(10,len(t)-9,10)]; o=''
            for k in('p50_ms','p99_ms'):
                v=[[Z.mean(x[k] for x in h) for h in p] for p in pairs]; df=[y-x for x,y in v]
                o+=f"{k}: off {Z.mean(x for x,_ in v):.1f} flipped {Z.mean(df):+.2f} ± {Z.stdev(df)/len(df)**.5:.2f} (median {Z.median(df):+.2f}); "
            return o+f"n={len(pairs)} ok={rep['check']['passed']} views {views}"
        return f"p50 {c['p50_ms']:5.1f} p99 {c['p99_ms']:6.1f} ok={rep['check']['passed']} | wait {m('append_wait'):.2f} in {m('gateway','input_append','input_read'):.2f} epoch_wait {m('epoch_wait'):.1f} out {m('cut_append','cut_read','reply'):.2f} (reply {m('reply'):.2f}) | epochs {s[1]} msgs/epoch {s[0]/s[1]:.0f} disp {s[2]/s[1]/1e3:.0f}us {s[3]/s[1]:.0f}wakes wmain {s[4]/s[1]/1e3:.0f}us {s[5]/s[1]:.0f}wakes views {views}"
    finally:
        for p in P.values(): p.kill()
        for p in P.values(): p.wait()
        shutil.rmtree(d,ignore_errors=True)
def turns(n,variants,**common):
    for i in range(n):
        for name,v in variants.items():
            try: print(f'{name:12}',run(**{**common,**v}),f'load {os.getloadavg()[0]:.0f}',flush=True)
            except Exception as x: print(name,'failed',repr(x),flush=True)
B=os.path.abspath('target/release/larkspur'); C=dict(binary=B,workers=24,machines=4,rate=100000,secs=5)
turns(1,{'plain':{},'noisy gw':dict(noise=2)},**C)
if os.path.exists('flips'):
    turns(1,{'no gather':dict(env={'NO_GATHER':'1'}),'noisy blind':dict(noise=2,env={'BLIND':'1'})},**C)
    C['secs']=14
    turns(1,{'late':dict(env={'FLIP':'late','NO_GATHER':'1'}),'direct':dict(env={'FLIP':'direct'}),'spacing0':dict(env={'FLIP':'spacing','SPACING':'0'}),'spacing4':dict(env={'FLIP':'spacing','SPACING':'4000'}),'pv first':dict(env={'FLIP':'preview_first'}),'pv noisy':dict(env={'FLIP':'preview_first'},noise=2,use=[0,1])},**C)
