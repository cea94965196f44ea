package dev.tollgate.replay.speeds;
import java.util.*;
import dev.tollgate.model.*;
public final class Proto implements Sharing {
  static double P(String n,double d){return Double.parseDouble(System.getProperty(n,""+d));}
  static final double MARGIN=P("margin",1.2), SRPT=P("srpt",0), ALL=P("all",0), T1=P("t1",1), K=P("k",1);
  final double[] cap,res,want,used,free; final Set<Run> runs=new LinkedHashSet<>(); final Estate estate;
  public Proto(Estate e){estate=e;int n=e.resourceCount();cap=new double[n];res=new double[n];want=new double[n];used=new double[n];free=new double[n];for(int i=0;i<n;i++)cap[i]=e.resource(i).capacity();}
  void add(double[] a,Needs n,double k){for(int i=0;i<n.count();i++)a[n.resource(i)]+=k*n.amount(i);}
  boolean over(Needs n){for(int i=0;i<n.count();i++){int r=n.resource(i);if(res[r]+used[r]>cap[r]*(1+1e-9))return true;}return false;}
  public void reserve(Needs n){add(res,n,1); if(over(n))cut(n);}
  public void release(Needs n){add(res,n,-1);}
  void set(Run r,double s){ if(Math.abs(s-r.speed())>1e-9){add(used,r.needs(),s-r.speed()); r.setSpeed(s);} }
  List<Run> order=new ArrayList<>();
  void cut(Needs n){ for(int k=order.size()-1;k>=0&&over(n);k--){Run r=order.get(k); if(!runs.contains(r)||r.speed()<=r.floor())continue; double s=r.speed(); Needs m=r.needs();
      for(int i=0;i<m.count();i++){int x=m.resource(i); if(m.amount(i)>0)s=Math.min(s,r.speed()-(res[x]+used[x]-cap[x])/m.amount(i));} set(r,Math.max(r.floor(),s));}
    if(over(n))recompute(false);}
  public void join(Run r){runs.add(r);add(want,r.needs(),1-r.floor()); double s=1; Needs m=r.needs();
    for(int i=0;i<m.count();i++){int x=m.resource(i); if(m.amount(i)>0)s=Math.min(s,r.floor()+Math.max(0,cap[x]-res[x]-used[x])/m.amount(i));}
    add(used,m,s-r.floor()); r.setSpeed(s); if(r.floor()==0&&s<1)recompute(false);}
  public void leave(Run r){runs.remove(r);add(want,r.needs(),r.floor()-1);add(used,r.needs(),r.floor()-r.speed());}
  public void shareOut(){recompute(true);}
  double room(Run r){double s=1;Needs m=r.needs();for(int i=0;i<m.count();i++)if(m.amount(i)>0)s=Math.min(s,Math.max(0,free[m.resource(i)])/m.amount(i));return s;}
  void recompute(boolean giveUp){
    if(giveUp)for(Run r:runs.stream().filter(x->x.floor()==0).toList())r.giveUpIfHopeless();
    List<Run> c=new ArrayList<>(), easy=new ArrayList<>();
    for(Run r:runs){boolean hot=false;Needs m=r.needs();for(int i=0;i<m.count();i++){int x=m.resource(i);hot|=res[x]+want[x]>cap[x];} if(hot)c.add(r);else if(r.speed()<1)easy.add(r);}
    for(Run r:easy)set(r,1);
    for(int x=0;x<cap.length;x++)free[x]=res[x]+want[x]>cap[x]?cap[x]-res[x]:Double.MAX_VALUE;
    for(Run r:c){ if(r.exp==0){double sh=0;Needs m=r.needs();for(int i=0;i<m.count();i++)sh=dev.tollgate.spare.Rank.SUM?sh+m.amount(i)/cap[m.resource(i)]*(estate.resource(m.resource(i)).kind()==Resource.Kind.LINK?dev.tollgate.spare.Rank.LW:dev.tollgate.spare.Rank.SW):Math.max(sh,m.amount(i)/cap[m.resource(i)]); r.exp=Math.max(1e-3,r.rank()/Math.max(1e-12,sh)*r.value());}
      r.key=r.rank()*(SRPT>0?Math.max(SRPT,Math.max(1-r.done()/r.exp,r.done()/r.exp-1.5)):1); r.next=r.floor();}
    c.sort(Comparator.comparingDouble(r->r.key));
    List<Run> z=T1>0?c.stream().filter(r->r.floor()==0).toList():List.of(); int j=0;
    for(int k=0;k<=c.size();k++){ double key=k<c.size()?c.get(k).key*K:Double.MAX_VALUE;
      for(;j<z.size()&&z.get(j).key<=key;j++){Run r=z.get(j);double left=r.left(),rem=Math.max(MARGIN*r.exp-r.done(),0.2*r.done()); double need=left<=rem?1:rem/left; double s=Math.min(need,room(r)); if(s<ALL*need)s=0; r.next=s; add(free,r.needs(),-s);}
      if(k<c.size()){Run r=c.get(k);double s=Math.min(1-r.next,room(r)); r.next+=s; add(free,r.needs(),-s);}}
    for(Run r:c)set(r,r.next);
    c.sort(Comparator.comparingDouble(r->r.key*(r.floor()>0?K:1)));
    order=c;
  }
}
