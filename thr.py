# thr.py BIN secs flags: CPU for a file by thread
import os,sys,subprocess,glob,tempfile,collections
S=int(sys.argv[2])
p=subprocess.Popen([sys.argv[1],'bench','ingest','--dir',tempfile.mkdtemp()+'/d','--secs',str(S),*sys.argv[3:]],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
os.sched_setscheduler(0,os.SCHED_FIFO|os.SCHED_RESET_ON_FORK,os.sched_param(50))
def snap():
    c=collections.Counter()
    for d in glob.glob('/proc/[0-9]*'):
        try:
            r=open(d+'/cmdline').read().split('\0')[1]
            for t in glob.glob(d+'/task/*'): c[r[:6]+'/'+open(t+'/comm').read()[:5].strip()]+=int(open(t+'/schedstat').read().split()[0])
        except Exception: pass
    return c
for l in p.stdout:
    w=l.split()
    if w and w[0]=='5': a=(int(w[2]),snap()); os.environ.get('PF') and subprocess.Popen('perf record -q -a -F 299 -o /tmp/pf sleep 4'.split())
    if w and w[0]==str(S-1):
        n=int(w[2])-a[0]; c=snap()-a[1]; print(*sys.argv[3:],'::',n//(S-6),'/s',sum(c.values())//n//1000,'us:',*[f'{k} {v//n//1000}' for k,v in c.most_common(8)])
    if w and w[0] in('Files','Searches','Syncs','Error:','Locks','Answers','shoal:','Steps'): print(' '.join(w)[:72 if w[0] in('Locks','Steps','shoal:') else 34],end='; ')
print('exit',p.wait())
