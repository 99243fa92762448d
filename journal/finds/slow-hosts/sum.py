import sys,glob
o=sys.argv[1]; s=int(open(o+'/start').read())
for h in '67':
    T=S=U=0; gaps=[]; ch=se=0; well=0; A=[0,0]
    for f in glob.glob(f'{o}/t{h}/*'):
        R=[l.split() for l in open(f)]; R=[r for r in R if len(r)>=29]
        for p,r in zip(R,R[1:]):
            t=float(r[0])-s; dt=float(r[0])-float(p[0])
            if 60<t<100 or 150<t<190:
                T+=dt; S+=dt*(r[6]=='-'); U+=dt*(r[25]=='0'); gaps.append(dt); ch+=int(r[9])-int(p[9]); se+=int(r[10])-int(p[10])
            if 200<t<230: A[0]+=dt; A[1]+=int(r[9])-int(p[9])
            if t>190 and float(R[0][0])-s<170 and r[6]!='-': well=max(well,t-190)
    print(o,h,'serving %.0f%% undecided %.0f%% longest %.0f over8 %d chal/seat %.2f well %.0f after-chal %.0f'%(100*S/T,100*U/T,max(gaps),sum(g>8 for g in gaps),ch/se,well,A[1]/max(A[0],1)))
