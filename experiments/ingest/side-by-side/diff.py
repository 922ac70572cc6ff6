"""The functions whose CPU-ms a MB differ most between two of those: diff.py MB RUN RUN LINES"""
import sys,collections,re
def load(n):
    c=collections.Counter()
    for s in open(f'/tmp/w/{n}/stacks').read().split('\n\n'):
        l=s.strip().split('\n')
        if len(l)>1: c[re.sub(r'tidewrack_\w+::|::\{\{closure\}\}|core::|iter::|adapters::|traits::','',(l[1].strip().split(' ',1)+[''])[1])[-34:]]+=1
    return c
mb=float(sys.argv[1]); a,b=load(sys.argv[2]),load(sys.argv[3])
ks=sorted(set(a)|set(b),key=lambda k:a[k]-b[k])
for k in ks[:int(sys.argv[4])]+ks[-4:]: print(k,f'{a[k]*4.016/mb:.2f} {b[k]*4.016/mb:.2f}')
