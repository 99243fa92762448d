import sys, glob, collections, statistics as st
o=sys.argv[1]; start=int(open(o+'/start').read()); W=10
names='t cpu steps wakes late dur why rx tx chal seats sigs goss lists pings samples ovf slow rep ready draws view snd live pop verdict shown span choked'.split()
for h in sys.argv[2:]:
    B=collections.defaultdict(lambda: collections.defaultdict(float)); G=collections.defaultdict(list); L=collections.defaultdict(list)
    for f in glob.glob(f'{o}/t{h}/*'):
        p=None
        for l in open(f):
            r=dict(zip(names,l.split()))
            if len(r)<len(names): continue
            for k in r:
                if k not in('why','choked'): r[k]=float(r[k])
            if p:
                dt=r['t']-p['t']; b=int((r['t']-start)//W); x=B[b]; x['dt']+=dt; G[b].append(dt)
                for k in 'cpu steps wakes rx tx chal seats sigs goss lists pings samples ovf'.split(): x[k]+=r[k]-p[k]
                for k in 'late dur slow rep draws view live pop'.split(): x[k]+=r[k]*dt
                x['thin']+=dt*(1-r['ready']); x[r['why']]+=dt; x['v%d'%r['verdict']]+=dt; x['old']+=dt*(r['shown']>17 and r['verdict']>=2); x['chk']+=dt*(r['choked']=='true')
            p=r
    cols='cpu steps wakes rx goss tx chal seats sigs lists pings samples late dur slow rep draws view live pop - catching_up cut_off v0 v1 v3 thin old chk'.split()
    print('host',h); print('  t maxgap '+' '.join('%5s'%c[:5] for c in cols))
    for b in sorted(B): x=B[b]; print('%3d %6.1f '%(b*W,max(G[b]))+' '.join(('%5.0f' if x[c]/x['dt']>=20 else '%5.2f' if x[c]/x['dt']<10 else '%5.1f')%(x[c]/x['dt']) for c in cols))
