import sys,os,json,time,asyncio,tempfile,random,uuid,collections,urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0,'examples/shop'); import local
local.SHOP[-1]=str(local.HERE/'slow_app.py')
pool=ThreadPoolExecutor(600); now=time.monotonic
def http(path,body=None): return urllib.request.urlopen(G+path,body,timeout=60).read()
async def H(*a): return await asyncio.get_running_loop().run_in_executor(pool,http,*a)
def line(e,k,f,**a): return dict(id=uuid.uuid4().hex,entity=e,key=k,function=f,args=a)
async def batch(ls): return [json.loads(l) for l in (await H('/v1/batch','\n'.join(map(json.dumps,ls)).encode())).splitlines() if l.strip()]
async def insist(ls):
    done=[]
    while ls:
        r=await batch(ls); again={x['id'] for x in r if x['outcome']=='retry'}; done+=[x for x in r if x['outcome']!='retry']; ls=[l for l in ls if l['id'] in again]
        if ls: await asyncio.sleep(.1)
    return done
async def every(gap,f):
    t=now(); ts=[]
    while True: t+=gap(); await asyncio.sleep(t-now()); ts.append(asyncio.create_task(f()))
R=random.randint
async def slow():
    await insist([line('show',f's{n}','open',price=10,limit=8,sections=20,seats_per_section=500000) for n in range(20)]+[line('slow',f'k{n}','keep',text=f'k{n+1}') for n in range(2000)])
    lat=[]
    async def buy():
        t=now(); r=await insist([line('fan',f'f{R(1,9000000)}','buy',show=f's{min(R(0,19),R(0,19))}',section=R(1,20),seats=[R(1,500000)]) for _ in range(10)]); lat.append((t,now()-t))
        assert all(x['outcome']=='committed' and x['result']['total']==10 or x['error']['code']=='seat_taken' for x in r),r
    T=asyncio.create_task(every(lambda:.02,buy)); await asyncio.sleep(3); phases=[]
    async def phase(name,c):
        t=now(); r=await c; phases.append((name,t,now(),r)); await asyncio.sleep(1)
    async def one(l): r=(await insist([l]))[0]; return r.get('error',{}).get('code',r['outcome'])
    async def loop(f,s):
        t=now(); c=collections.Counter()
        while now()-t<s: c[await one(f())]+=1; await asyncio.sleep(.1)
        return dict(c)
    for name,f in [('doze',lambda:line('slow','d','doze',us=600000)),('wander',lambda:line('slow','w','wander',key='k0')),('bulk',lambda:line('slow','bulk','bulk',count=30000))]:
        await phase('usual',asyncio.sleep(5)); l=f()
        await phase(name,one(l)); await phase(' repeated',loop(lambda:l,5)); await phase(' new ones',loop(f,10))
    async def cancel():
        t=now(); c=asyncio.create_task(one(line('slow','victim','wander',key='k0')))
        while b'victim' not in (s:=await H('/v1/suspects')): await asyncio.sleep(.05)
        s=json.loads(s); s=s if isinstance(s,list) else next(iter(s.values())); it=next(x for x in s if x.get('key')=='victim'); seen=now()-t
        await H(f"/v1/suspects/{it['id']}/cancel",b''); return seen,it,await c
    await phase('cancel',cancel()); await asyncio.sleep(2); T.cancel(); await asyncio.sleep(1)
    for n,a,b,r in phases:
        x=sorted(d*1e3 for t,d in lat if a<=t<b); print(f'{n:10} {b-a:5.1f}s p50 {x[len(x)//2]:5.0f} p99 {x[int(len(x)*.99)]:5.0f} max {x[-1]:5.0f}',r)
async def flood():
    c=collections.Counter()
    async def send(name,ls):
        for x in await batch(ls): c[name,x['outcome']]+=1
    Q=asyncio.create_task(every(lambda:random.expovariate(2),lambda:send('quiet',[line('slow',f'q{R(1,99999)}','add') for _ in range(int(sys.argv[2]))])))
    await asyncio.sleep(3)
    F=asyncio.create_task(every(lambda:.02,lambda:send('flood',[line('slow',f'f{R(1,99999)}','doze',us=300) for _ in range(200)])))
    await asyncio.sleep(8); F.cancel(); Q.cancel(); await asyncio.sleep(3); print(sorted(c.items()))
with tempfile.TemporaryDirectory() as d, local.cluster(Path(d)/'d','--workers=3','--gateways=1','--port',str(int(os.environ['PORT'])+1000)) as gs:
    G=gs[0]; asyncio.run(globals()[sys.argv[1]]()); print('la',os.getloadavg()[0])
