rm -rf out; mkdir -p t; TMPDIR=$PWD/t GODEBUG=gctrace=1 ./cairn-lab drill net --out out --rtt 25,45,60 --patience 2m >log 2>&1 & p=$!
for i in $(seq 520); do grep -q ' 3[3-9]\.[0-9] s  restart c' log && break; sleep .25; done; sleep 5; kill $p; sleep 1; kill -9 $p; rm -rf t/*
python3 - <<'P'
import re,datetime as D
T=lambda l:D.datetime.fromisoformat(l[5:28]).timestamp()
S=lambda x:float(x[:-2])/1e3 if x.endswith('ms') else float(x[:-1])
w=[];E=[]
for c in range(1,8):
 R=[];g=[];k=0
 for l in open(f'out/logs/c{c}.log').read().split('\n'):
  if 'msg=started' in l:
   o=S(l.split('took=')[1]);R.append([T(l)-o,o,[],'version=0 ' in l,[]])
  elif 'phase=voting' in l and R:R[-1][2].append(round(T(l)-R[-1][0],2))
  elif 'taking writes' in l and R:R[-1][4].append(T(l))
  elif l.startswith('gc ') and len(R)<2:g.append(l)
  elif 'saved a checkpoint' in l and len(R)<2:k+=1
 E.append(R[-1])
 for r in R[1:-1]:
  print(f'c{c}','empty' if r[3] else 'restart','open',r[1],'voting',r[2][:6])
  if not r[3]:w.append(max([x for x in r[2] if x<7] or [7]))
 if c==6:
  a=[]
  for l in g:
   t=float(re.search('@([0-9.]+)s',l)[1])
   if a and t<a[-1]:break
   a.append(t)
  print('c6 life',a[-1],'gcs in last 30s',sum(x>a[-1]-30 for x in a),'checkpoints',k,g[len(a)-1][-110:])
z=min(r[0] for r in E)
print('all: open',[r[1] for r in E],'writes',sorted(round(r[4][0]-z,2) for r in E if r[4]))
print('settled',sum(w)/len(w))
P
grep -E 's  [0-9]+ reports certified;' log | cut -c1-60; rm -rf out
