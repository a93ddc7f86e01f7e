import sys,re,json,glob,datetime
out,mode=sys.argv[1],sys.argv[2]
r=json.load(open(out+'/result.json'))
def T(l):
    return datetime.datetime.fromisoformat(re.search(r'time=(\S+)',l).group(1).replace('Z','+00:00')).timestamp()
def lines(c): return [l for f in sorted(glob.glob(out+'/logs/'+c+'*')) for l in open(f) if 'time=' in l]
def table(ls,t0,cols,step):
    print('t',' '.join(cols)); last=None
    for i,l in enumerate(ls):
        d=dict(re.findall(r'(\w+)=(\[[^\]]*\]|[^ "]+)',l)); d['cpu']=str(int(d['user'])+int(d['sys'])); cpu=int(d['cpu'])
        d['cpu']=str(cpu-(last or cpu)); last=cpu
        if i%step==0: print('%.1f'%(T(l)-t0),' '.join(d.get(c,'-').replace('true','T').replace('false','F').replace(' ',',') for c in cols))
def life(c,n):
    ls=lines(c); s=[i for i,l in enumerate(ls) if 'msg=started' in l]+[len(ls)]
    n%=len(s)-1
    return ls[s[n]:s[n+1]]
P=lambda ls:[l for l in ls if 'PROBE' in l]
if mode=='drain':
    ls=life('c1',-1); table(P(ls)[:36],T(ls[0]),'msgs reports carried offered final held usedKiB closedKiB lines lagMs makingMs turnMs cpu writable'.split(),2)
if mode=='load':
    ls=life('c1',0); p=[l for l in P(ls)]; i=next(i for i,l in enumerate(p) if ' final=0' not in l and ' reports=0' not in l)
    p=p[i:i+int(r['load_s']*4)+2]; table(p,T(p[0]),'msgs carried final held usedKiB lines lagMs makingMs turnMs cpu surge'.split(),max(1,len(p)//20))
if mode=='restart':
    ls=life('c6',1); t0=T(ls[0])
    for l in [l for l in ls if 'PROBE' not in l][:9]: print('%.2f'%(T(l)-t0),l.split('msg=')[1][:90].strip())
    for l in P(ls)[:14]: print('%.2f'%(T(l)-t0),re.search(r'follower=\\"at version ([^\\]*)',l).group(1))
if mode=='memory':
    ls=life('c1',0); p=P(ls); table(p,T(p[0]),'live go gcs forced arenaUsed arena'.split(),max(1,len(p)//35))
print('load',r['load_s'],'catchup',r['catch_up_s'],'outages',r['outages'],'p50/99',r['latency_ms']['p50'],r['latency_ms']['p99'],'lag',r['harness']['lag_ms'],'peak',[c['peak_rss_mib'] for c in r['controllers']],'cores',r['controllers'][0]['cpu_cores'])
