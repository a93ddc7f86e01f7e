n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) >../n
d() { rm -rf ../out; net=$1; shift; ./cairn-lab drill ../$net --out ../out --rtt 10,20,25 "$@" >log 2>&1; python3 -c "
import json;r=json.load(open('../out/result.json'));print(*[round(x,1) for x in r['latency_ms'].values()],*[round(c['cpu_cores'],2) for c in r['controllers']],r['violations'],r['leader_changes'])"; }
rot() { cat ../out/logs/c*.log | python3 -c "
import sys,statistics as s,collections as c
t=c.defaultdict(list)
for l in sys.stdin:
    w=l.split()
    if w[:1]==['XX'] and float(w[4])>0: t[int(w[1]),w[2]].append(list(map(float,w[3:])))
m=c.defaultdict(list)
for k in sorted(t)[-int($1):-1]: m[k[1]].append([s.mean(x) for x in zip(*t[k])])
for k,v in m.items(): print(k,len(v),*['%.2f (%.2f-%.2f)'%(s.median(x),min(x),max(x)) for x in list(zip(*v))[:2]],int(v[0][2]))
"; }
top() { go tool pprof -top -cum -nodecount=900 ./cairn-lab ../out/profiles/controller*schedule.pprof 2>/dev/null | tail -n +7 | sed -E 's/\[.*\]//; s/ \(inline\)//' | awk '{n=$6; sub(/.*\//,"",n); gsub(/[(*)]/,"",n); sub(/^runtime/,"",n); sub(/^(controller|replica|mesh|consensus|lanes)\.[A-Za-z]+\./,"_",n); if (n !~ /func[0-9]|range[0-9]|-fm/) printf "%s %.1f,", n, $5}' >../top; }
case $n in
0) ./cairn-lab gen meridian ../calm --seed 812 --seconds 46 --bursts=false --rate 4600 >/dev/null; X_MODES="asis noyield one raw nowait half halftick halfinterval double" d calm; rot 45;;
1) ./cairn-lab gen meridian ../storm --seed 813 --seconds 20 >/dev/null; d storm --profile; top; head -c 1850 ../top;;
2) tail -c +1851 ../top | head -c 1990;;
3) tail -c +3841 ../top | head -c 1990;;
4) ./cairn-lab gen normal ../normal --seed 814 --seconds 15 >/dev/null; d normal --profile; top; head -c 1850 ../top;;
5) d normal --reads 0; ./stages ../out/history | tr -s ' ' | tail -n 22;;
esac
