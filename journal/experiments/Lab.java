import dev.tollgate.planner.*; import dev.tollgate.model.*; import dev.tollgate.formats.*; import java.util.*; import java.nio.file.*; import java.util.concurrent.*;
public class Lab implements Room { long[] cap,used; Estate e;
 public long capacity(int r){return cap[r];} public long used(int r){return used[r];} public long free(int r){return cap[r]-used[r];} public boolean reachable(int r){return true;}
 record Run(double end,Query q,Placement p){} record W(String name,Topology t,List<TraceLine> tr){}
 void hold(Placement p,int s){p.reserved().millicores().forEach((k,v)->used[e.resourceIndex(k)]+=s*v);p.reserved().kbps().forEach((k,v)->used[e.resourceIndex(k)]+=s*v);}
 static W load(String n){try{ if(Files.exists(Path.of("traces",n))) return new W(n,Documents.read(Path.of("traces",n,"topology.json"),Topology.class),TraceReader.readAll(Path.of("traces",n,"trace.jsonl")));
  var w=dev.tollgate.analysis.workload.Workload.of(n.split("-")[0],Long.parseLong(n.split("-")[1])); List<TraceLine> l=new ArrayList<>(); w.forEach(l::add); return new W(n,w.topology(),l);}catch(Exception x){throw new RuntimeException(x);}}
 static double[] run(W wl,Map<String,Double> m){ K k=K.of(m); K.T.set(k); ArrayDeque<Object[]> again=new ArrayDeque<>(); double looks=0; var t=wl.t; var tr=wl.tr; boolean diag=k.diag>0; StringBuilder sb=new StringBuilder(), fs=new StringBuilder(); Lab l=new Lab(); l.e=new Estate(Charter.found(t,CellLayout.of(t,1,3))); int n=l.e.resourceCount(); l.cap=new long[n]; l.used=new long[n]; for(int i=0;i<n;i++)l.cap[i]=l.e.resource(i).capacity();
  Pricing p=Policies.named("tollgate").start(l.e,0); Planner pl=p.newPlanner(); PriorityQueue<Run> q=new PriorityQueue<>(Comparator.comparingDouble(Run::end)); double tick=0,V=0,RV=0,W=0,AW=0,usd=0,hold=k.hold,nf=0;
  for(int i=0;i<tr.size();){ List<TraceLine> g=new ArrayList<>(); double now=tr.get(i).atS();
   for(boolean first=true;;first=false){ TraceLine x=tr.get(i); now=x.atS();
    while(true){ double end=q.isEmpty()?1e18:q.peek().end; if(Math.min(end,tick)>now)break; if(end<tick){Run r=q.poll(); l.hold(r.p,-1); p.released(r.q,r.p,end);} else {p.advance(l,tick); tick+=0.25;
      if(diag&&tick>nf){nf+=5; fs.append(tick); for(int r=0;r<n;r++)fs.append(","+(double)l.used[r]/l.cap[r]); for(int r=0;r<n;r++)fs.append(","+p.price(r,l)); fs.append("\n");}} }
    p.offered(x.query(),x.query().value(),now); g.add(x); i++;
    if(i==tr.size()||(first&&!p.isCrowded())||tr.get(i).atS()>Math.min(now+0.02,g.get(0).atS()+0.1))break; }
   if(p.isCrowded()){ g.sort(Comparator.comparingDouble(x->p.bulk(x.query(),x.query().value()))); p.gathered(g.size(),l,now);}
   List<Object[]> todo=new ArrayList<>(); while(!again.isEmpty()&&(double)again.peek()[1]<=now)todo.add(again.poll()); for(TraceLine x:g)todo.add(new Object[]{x,now});
 for(Object[] o:todo){ TraceLine x=(TraceLine)o[0]; Query y=x.query(); double w=y.cores()*x.runsS(); boolean fresh=(double)o[1]==now&&g.contains(x); if(fresh){V+=y.value(); W+=w;} Verdict v=pl.plan(y,y.value(),l); String d;
 if(k.look>0&&!p.isCrowded()&&v instanceof Verdict.Refuse f&&now+.1<x.atS()+k.look&&(f.rejection().valueNeeded()==null||f.rejection().valueNeeded()<k.lookCong*y.value())){ if(fresh)looks++; again.add(new Object[]{x,now+.1}); continue;}
    if(v instanceof Verdict.Place a){Placement c=a.admission().placement(); l.hold(c,1); p.admitted(y,c,now); q.add(new Run(now+x.runsS()+hold,y,c)); AW+=w; usd+=c.usd(); d=diag?"admit,"+a.admission().cost()+",":"";} else {RV+=y.value(); var r=((Verdict.Refuse)v).rejection(); d=diag?r.reason()+","+r.valueNeeded()+","+(r.blockedBy().isEmpty()?"":r.blockedBy().get(0).resource()):"";}
    if(diag) sb.append(now+","+y.value()+","+y.cores()+","+y.durationS()+","+x.runsS()+","+d+"\n"); } }
  if(diag) try{ StringBuilder h=new StringBuilder("t"); for(String pre:List.of("","p_"))for(int r=0;r<n;r++)h.append(","+pre+l.e.resource(r).name()); Files.writeString(Path.of(""+wl.name+".csv"),sb); Files.writeString(Path.of(""+wl.name+".fill"),h+"\n"+fs);}catch(Exception x){}
  return new double[]{100*RV/V,100*AW/W,usd,100*looks/tr.size()}; }
 static ExecutorService ex=Executors.newFixedThreadPool(Integer.getInteger("j",14));
 static Map<String,double[]> eval(List<W> ws,Map<String,Double> m)throws Exception{  var fs=ws.stream().map(w->ex.submit(()->run(w,m))).toList(); Map<String,double[]> by=new LinkedHashMap<>();
   for(int i=0;i<ws.size();i++){double[] r=fs.get(i).get(),s=by.computeIfAbsent(ws.get(i).name.split("-")[0],k->new double[5]); for(int j=0;j<4;j++)s[j]+=r[j]; s[4]++;} by.values().forEach(s->{for(int j=0;j<4;j++)s[j]/=s[4];}); return by;}
 static String show(Map<String,double[]> by){StringBuilder s=new StringBuilder(); by.forEach((k,r)->s.append(String.format("%s %.4f (%.1f $%.0f %.2f)  ",k,r[0],r[1],r[2],r[3]))); return s.toString();}
 static Map<String,Double> parse(String c){Map<String,Double> m=new TreeMap<>(); for(String kv:c.split(",")) if(kv.contains("=")) m.put(kv.split("=")[0],Double.parseDouble(kv.split("=")[1])); return m;}
 static List<W> loadAll(String a){return Arrays.stream(a.replace("DT","day-2,day-3,day-4,day-5,day-6,day-7,tail-2,tail-3,tail-4,tail-5,tail-6,tail-7,tail-8").split(",")).parallel().map(Lab::load).toList();}
 public static void main(String[] a)throws Exception{ List<W> ws=loadAll(a[0]);
  for(int c=1;c<a.length;c++) System.out.println(show(eval(ws,parse(System.getProperty("base","")+","+a[c])))+a[c]); ex.shutdown(); } }
