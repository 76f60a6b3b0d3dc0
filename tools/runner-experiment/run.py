# Switches the poller's variants every 200 ms within one run, and prints the figures of all runs of the load so far.
# Usage: run.py LOAD SECONDS
import sys,os,glob,array,json,subprocess,collections as C,tempfile
load,seconds=sys.argv[1],int(sys.argv[2])
V={'main':{},'old':{'Order':1,'Kick':1,'Turns':9999},'nokick':{'Kick':1},'len12':{'Turns':12},'nolen':{'Turns':9999},'input':{'Turns':9999,'Kick':1},'busy':{'Busy':True},'age200':{'Age':200000,'Turns':12}}
base=tempfile.gettempdir()+'/x-'+load;os.makedirs(base,exist_ok=True);d=tempfile.mkdtemp(dir=base)
json.dump(list(V.values()),open(d+'/variants.json','w'))
flags={'fleet':'--protocol fleet --write-rate 0','http':'--protocol http --rate 60000 --write-rate 0','standard':''}[load]
out=subprocess.run('bin/tessaly bench check --dataset varied --json --tokens 100000 --accounts 10000 --warm-up 2s --duration %ds %s'%(seconds+2,flags),shell=True,env=dict(os.environ,XDIR=d,XSECONDS=str(seconds)),capture_output=True)
def q(v,ps=(.5,.99)): v=sorted(v); return '/'.join('%.2f'%(v[int(len(v)*p)]/1e6) for p in ps) if v else '-'
R=C.defaultdict(list);U=C.defaultdict(list);X=C.Counter()
for f in glob.glob(base+'/*/*.bin'):
    for k,row in enumerate(json.load(open(f[:-3]+'txt'))):
        for v,x in enumerate(row): X[v,k]+=x
    a=array.array('q');a.frombytes(open(f,'rb').read())
    for i in range(0,len(a),36 if load=='fleet' else 9):
        if a[i]&1: U[a[i]>>1].append(a[i+2]-a[i+1])
        else: R[a[i]>>1].append((a[i+7]-a[i+1],a[i+2]-a[i+1],a[i+4]-a[i+3],a[i+5]-a[i+4],a[i+8]))
print(load,'cores turns runq late/s | total socket round task probe gc')
for v,name in enumerate(V):
    r,t=R[v],X[v,2]
    if r: print(name,'%.2f %.1f+%.1f %.2f %.0f starts %.0f/s %.0fus |'%(X[v,0]/t,X[v,3]/X[v,4]/1e3,X[v,5]/X[v,6]/1e3,X[v,7]/t/1e9,X[v,9]/t,X[v,11]/t,X[v,10]/max(X[v,11],1)/1e3),q((x[0] for x in r),(.5,.9,.99)),*[q(x[k] for x in r) for k in(1,2,3)],q(U[v]),'%.1f%%'%(100*sum(x[4] for x in r)/len(r)),q((x[0] for x in r if x[4]),(.5,)))
try: j=json.loads(out.stdout);print([j[k] for k in'check_p50_ms check_p99_ms revoke_p99_ms send_lag_p99_ms wrong_count failed_count server_cpu_us_per_check'.split()])
except Exception: print(out.stderr[-300:])
