// an FILE.raw [dump EPOCH MACHINE] : FILE is an unpacked recording, or traces one after another if it ends in .tr
use std::collections::*;
struct R<'a>(&'a[u8]);
impl R<'_>{fn v(&mut self)->u64{let(mut x,mut s)=(0,0);loop{let b=self.0[0];self.0=&self.0[1..];x|=((b&127)as u64)<<s;s+=7;if b<128{return x}}}
fn s(&mut self)->String{let n=self.v()as usize;let s=String::from_utf8_lossy(&self.0[..n]).into();self.0=&self.0[n..];s}}
type St=(u64,u64,u64);
#[derive(Debug,Clone,Copy)] enum T{W(u64,u64,u64,u64),Began(u64),Sent(St,u64,u64),Rec(St,u64),Del(St),App(u64,u64),Cut(u64),Conf(u64)}
fn tr(r:&mut R)->(String,String,Vec<(u64,T)>){let(w,m)=(r.s(),r.s());let n=r.v();let mut v=vec![];for _ in 0..n{let at=r.v();let t=match r.v(){
0=>{let t=T::W(r.v(),r.v(),r.v(),r.v());r.v();t},1=>T::Began(r.v()),2=>T::Sent((r.v(),r.v(),r.v()),r.v(),r.v()),3=>T::Rec((r.v(),r.v(),r.v()),r.v()),4=>T::Del((r.v(),r.v(),r.v())),5=>T::App(r.v(),r.v()),6=>T::Cut(r.v()),7=>T::Conf(r.v()),x=>panic!("{x}")};v.push((at,t))}(w,m,v)}
fn main(){let a:Vec<String>=std::env::args().collect();let b=std::fs::read(&a[1]).unwrap();let mut r=R(&b);let mut ts=vec![];
if a[1].ends_with(".tr"){while !r.0.is_empty(){let mut t=tr(&mut r);match ts.iter_mut().find(|x:&&mut(String,String,Vec<(u64,T)>)|x.0==t.0){Some(x)=>x.2.append(&mut t.2),None=>ts.push(t)}}}else{r.s();for _ in 0..r.v(){r.s();r.v();r.0=&r.0[16..];}for _ in 0..r.v(){ts.push(tr(&mut r))}}
let mut mem=HashMap::new();for(i,t)in ts.iter().enumerate(){for(_,x)in&t.2{if let T::Sent(s,f,_)=x{mem.insert((s.0,*f),i);}}}
if a.len()>2&&a[2]=="dump"{let e:u64=a[3].parse().unwrap();let mut out=vec![];let mine=||ts.iter().filter(|t|t.1==a[4]);
 let at=|e|mine().flat_map(|t|t.2.iter()).filter(|x|matches!(x.1,T::App(k,_) if k==e)).map(|x|x.0).min().unwrap();let(lo,hi)=(at(e-1)-1500,at(e)+300);
 for t in mine(){println!("== {}",t.0);for(at,x)in t.2.iter().filter(|x|x.0>lo&&x.0<hi){match x{T::W(w,l,r,q)=>if *l>=25{print!("{}[{}:{l}{}{}] ",if *w==0{"\n"}else{""},["sleep","recv","COMP","send"][*w as usize],if *w==0||l-r>40{format!(" r{r}")}else{"".into()},if *q>20{format!(" q{q}")}else{"".into()});if *w==0{print!("@{} ",at-lo)}},T::Sent(s,_,to)=>print!("S{}>{to}@{} ",s.2,at-lo),T::Rec(s,f)=>print!("R{}<{f} ",s.2),T::Del(_)=>{},x=>print!("{x:?} ")}}println!();out.push(0)}return}
// per step and machine
#[derive(Default,Clone)]struct M{rs:Vec<u64>,rr:Vec<u64>,fs:Vec<u64>,sr:Vec<u64>,ss:Vec<u64>,hr:Vec<u64>}
let mut steps:BTreeMap<(String,St),M>=BTreeMap::new();let mut wire:BTreeMap<(St,usize,usize),[u64;2]>=BTreeMap::new();
let mut st:BTreeMap<String,Vec<(u64,u64,f64)>>=BTreeMap::new();
for(i,t)in ts.iter().enumerate(){let hubs:HashSet<u64>=t.2.iter().filter_map(|x|if let T::Sent(s,_,to)=x.1{mem.get(&(s.0,to)).filter(|j|ts[**j].1!=t.1).map(|_|s.0)}else{None}).collect();
 let mut acc=[0f64;6];let(mut view,mut last,mut ep,mut bg)=(0,0,0,0);let one=ts.iter().all(|x|x.1==t.1);
 for(at,x)in&t.2{match*x{T::Sent(s,_,p)|T::Rec(s,p)=>{view=s.0;let Some(&j)=mem.get(&(s.0,p))else{continue};let far=ts[j].1!=t.1;let sent=matches!(x,T::Sent(..));let hub=hubs.contains(&s.0);let m=steps.entry((t.1.clone(),s)).or_default();
 match(hub,far,sent){(_,true,true)=>{m.rs.push(*at);wire.entry((s,i,j)).or_default()[0]=*at},(_,true,false)=>{m.rr.push(*at);wire.entry((s,j,i)).or_default()[1]=*at},(true,_,true)=>m.fs.push(*at),(true,_,false)=>m.hr.push(*at),(false,_,true)=>m.ss.push(*at),_=>m.sr.push(*at)}},
 T::W(w,_,r,q)=>{acc[w as usize]+=r as f64;acc[4]+=q as f64;if w==0{acc[5]+=1.}},
 T::Began(_)=>bg=*at,T::Conf(w)=>if one||hubs.contains(&view){st.entry("cut wait".into()).or_default().push((view,ep,w as f64))},T::App(e,_)=>{ep=e;let h=if hubs.contains(&view){"hub"}else{"spoke"};for(k,n)in["cpu wait","cpu recv","cpu comp","cpu send","queued","turns"].iter().enumerate(){st.entry(format!("z {h} {n}")).or_default().push((view,e,acc[k]))}acc=[0.;6];if one&&bg>0{st.entry("epoch run".into()).or_default().push((view,e,(at-bg)as f64))}if(one||h=="hub")&&last>0{st.entry("epoch".into()).or_default().push((view,e,(at-last)as f64))}last=*at},_=>{}}}}
let mx=|v:&Vec<u64>|v.iter().max().map_or(f64::NAN,|x|*x as f64);let mn=|v:&Vec<u64>|v.iter().min().map_or(f64::NAN,|x|*x as f64);let av=|v:&Vec<u64>|v.iter().map(|x|*x as f64).sum::<f64>()/v.len()as f64;
let mut prev:Option<(&(String,St),&M)>=None;let mut per:BTreeMap<String,usize>=BTreeMap::new();
for(k,m)in&steps{*per.entry(k.0.clone()).or_default()+=1;let s=k.1.2;if s<=3&&(a.len()<3||a[2]==k.0){let mut p=|n:&str,x:f64|if !x.is_nan(){st.entry(format!("{s} {n}")).or_default().push((k.1.0,k.1.1,x))};
 if let Some((pk,pm))=prev{if pk.0==k.0&&pk.1.0==k.1.0{p("a spokes got prev->sent, mean",av(&m.ss)-av(&pm.sr));p("b hub fanout of prev->last spoke sent",mx(&m.ss)-mn(&pm.fs));}}
 p("c last spoke sent->hub out",if s==0{mx(&m.fs)}else{mn(&m.rs)}-mx(&m.ss));p("d hub first->last Row sent",mx(&m.rs)-mn(&m.rs));p("e own Row sent->last Row in",mx(&m.rr)-mx(&m.rs));
 if s>0{p("f all Rows->fanout",mn(&m.fs)-mx(&m.rr).max(mx(&m.rs)));p("g fanout length",mx(&m.fs)-mn(&m.fs));p("h fanout->spoke got, mean",av(&m.sr)-mn(&m.fs));p("i fanout->last spoke got",mx(&m.sr)-mn(&m.fs));}}prev=Some((k,m))}
let mut least:HashMap<(usize,usize),f64>=HashMap::new();for(k,v)in&wire{if v[0]>0&&v[1]>0{let e=least.entry((k.1,k.2)).or_insert(1e18);*e=e.min(v[1]as f64-v[0]as f64)}}
for(k,v)in&wire{if v[0]>0&&v[1]>0&&k.0.2<=3{if let Some(b)=least.get(&(k.2,k.1)){st.entry(format!("{} w wire",k.0.2)).or_default().push((k.0.0,k.0.1,v[1]as f64-v[0]as f64-(least[&(k.1,k.2)]-b)/2.))}}}
println!("{per:?} epochs {:?}..{:?}",steps.keys().map(|k|k.1.1).filter(|e|*e>0).min(),steps.keys().map(|k|k.1.1).max());
if let Ok(names)=std::env::var("NAMES"){let names:Vec<&str>=names.split(',').collect();print!("{:36}","");for n in&names{print!("{n:>13}")}println!();
for(k,v)in&st{let mut bl:BTreeMap<(u64,u64),Vec<f64>>=BTreeMap::new();for x in v{if x.1%16>=2&&x.2.abs()<200000.{bl.entry((x.0,x.1/16)).or_default().push(x.2)}}
 for mode in 0..if k.starts_with("epoch")||k=="cut wait"{3}else{1}{let log=mode>0;
 let y:BTreeMap<_,_>=bl.iter().filter(|b|b.1.len()>=12).map(|(k,v)|{let mut v=v.clone();v.sort_by(f64::total_cmp);let n=v.len();(*k,match mode{0=>v[..n-n/20].iter().sum::<f64>()/(n-n/20)as f64,1=>100.*v[n/2].ln(),_=>100.*(v.iter().map(|x|x*x).sum::<f64>()/v.iter().sum::<f64>()).ln()})}).collect();
 let bits=|b:u64|{let mut x=(b+1).wrapping_mul(0x9e3779b97f4a7c15);x=(x^x>>30).wrapping_mul(0xbf58476d1ce4e5b9);x=(x^x>>27).wrapping_mul(0x94d049bb133111eb);let x=x^x>>31;let(p,s)=(x>>6&1,x>>9&1);x&!(1<<6|15<<9)|(p&(1^s))<<6|(p&s)<<9|(p&x>>5&1)<<10};let p=names.len();
 let rows:Vec<(Vec<f64>,f64)>=y.iter().filter_map(|(k,v)|{let(a,c)=(y.get(&(k.0,k.1.wrapping_sub(1)))?,y.get(&(k.0,k.1+1))?);let f=|b,j:usize|(bits(b)>>j&1)as f64;Some(((0..p).map(|j|f(k.1,j)-(f(k.1-1,j)+f(k.1+1,j))/2.).collect(),v-(a+c)/2.))}).collect();if rows.len()<p+3{continue}
 let mut w=vec![1.;rows.len()];let mut be=vec![0.;p];let mut sd=0.;let mut xx=vec![0.;p];
 for _ in 0..8{for _ in 0..40{for j in 0..p{let(mut n,mut d)=(0.,0.);for(r,w)in rows.iter().zip(&w){let e=r.1-(0..p).filter(|i|*i!=j).map(|i|be[i]*r.0[i]).sum::<f64>();n+=w*e*r.0[j];d+=w*r.0[j]*r.0[j]}be[j]=n/d;xx[j]=d}}
  let e:Vec<f64>=rows.iter().map(|r|(r.1-(0..p).map(|i|be[i]*r.0[i]).sum::<f64>()).abs()).collect();let mut q=e.clone();q.sort_by(f64::total_cmp);sd=q[q.len()/2]*1.48+1e-9;w=e.iter().map(|e|(1.5*sd/e).min(1.)).collect()}
 print!("{:36}",format!("{}{}",&k[..k.len().min(34)],["",", median %",", as calls see %"][mode]));for j in 0..p{let se=1.4*sd/xx[j].sqrt();print!("{:>13}",if log{format!("{:.1}±{:.1}",be[j],se)}else{format!("{:.0}±{:.0}",be[j],se)})}println!()}}}
for(k,v)in&mut st{let mut v:Vec<f64>=v.iter().map(|x|x.2).collect();v.sort_by(f64::total_cmp);let n=v.len();println!("{k:42} n {n:6} p10 {:6.0} p50 {:6.0} p90 {:6.0} p99 {:6.0} mean {:6.0}",v[n/10],v[n/2],v[n*9/10],v[n*99/100],v[..n-n/500].iter().sum::<f64>()/n as f64)}}
