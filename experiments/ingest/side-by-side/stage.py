"""CPU-ms a MB by stage, from the profiles of rounds.sh: stage.py MB RUN..."""
import sys,re,collections
R=[('zstd compress',r'ZSTD_compress|ZSTD_encodeSeq|HUF_(compress|buildC|sort|write|optimal)|HIST_|FSE_(buildC|writeN|normal|compress|optimal)|ZSTD_(seqTo|buildCT|entropy|select|reset|buildSeq|fill|splitB|cwksp)'),('zstd inflate',r'ZSTD_|HUF_|FSE_'),('alloc',r'^_?mi_|rust_(de|re)?alloc|operator (new|delete)|^free$|malloc'),('memcpy',r'__mem'),('sheet',r'sheet'),('words',r'words::|text::long'),('roles',r'roles|messages::'),('sets/slots/map',r'sets|slots|merge::map|row_map'),('grams',r'grams'),('directory',r'directory|radix'),('merge',r'index::merge'),('seal',r'index::seal'),('segment',r'index::segment'),('tail',r'index::'),('spans',r'tidewrack_spans|utf8|memchr|xxh|blake'),('iter',r'core::iter|core::slice'),('tls',r'aws_lc|rustls'),('engine',r'tidewrack_engine'),('tokio',r'tokio|mio|futures|parking_lot|clock_gettime|async_task'),('cluster',r'tidewrack_cluster|postcard|serde'),('mesh',r'tidewrack_mesh|openraft'),('http',r'hyper|http|axum|tower|tidewrack::')]
K=['asm_exc_page_fault','__x64_sys_futex','__x64_sys_madvise','__x64_sys_fdatasync','__x64_sys_pwritev','__x64_sys_epoll','__x64_sys_writev','__x64_sys_recv','__x64_sys_send','__x64_sys_read','__x64_sys_write','__x64_sys_clock','__x64_sys_fall','__x64_sys_','asm_sysvec','asm_']
def load(n):
    c=collections.Counter()
    for s in open(f'/tmp/w/{n}/stacks').read().split('\n\n'):
        l=s.strip().split('\n')
        if len(l)<2: continue
        fr=[x.strip().split(' ',1) for x in l[1:]]
        if len(fr[0][0])==16 and fr[0][0].startswith('ffff'):
            ks=[f[1] for f in fr if f[0].startswith('ffff') and len(f)>1]
            k=next((x for x in reversed(ks) if x.startswith(('__x64_sys','asm_','__do_sys','__se_sys','do_writev','ksys_','exit_to_user'))),'other')
            c['k '+k]+=1
        else:
            sym=fr[0][1] if len(fr[0])>1 else ''
            c[next((n for n,r in R if re.search(r,sym)),'other')]+=1
    return c
mb=float(sys.argv[1]); cs=[load(n) for n in sys.argv[2:]]
for k in sorted(set().union(*cs),key=lambda k:-max(c[k] for c in cs))[:46]: print(f'{k.replace("__x64_sys_","")[:16]}',*[f'{c[k]*4.016/mb:.2f}' for c in cs])
print('all',*[sum(c.values())*4.016/mb for c in cs])
