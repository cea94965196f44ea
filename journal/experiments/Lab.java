package dev.tollgate.planner.prices;
import dev.tollgate.planner.*; import dev.tollgate.model.*; import dev.tollgate.formats.*; import dev.tollgate.simulation.replay.*; import java.util.*; import java.nio.file.*; import java.util.concurrent.*;
public class Lab { record W(String name,Topology t,List<TraceLine> tr){}
 static W load(String n){try{ Path d=Path.of("traces",n); if(Files.exists(d)) return new W(n,Documents.read(d.resolve("topology.json"),Topology.class),TraceReader.readAll(d.resolve("trace.jsonl")));
  var w=dev.tollgate.analysis.workload.Workload.of(n.split("-")[0],Long.parseLong(n.split("-")[1])); List<TraceLine> l=new ArrayList<>(); w.forEach(l::add); return new W(n,w.topology(),l);}catch(Exception x){throw new RuntimeException(x);}}
 static double[] run(W w,Map<String,Double> m){ K.T.set(K.of(m)); var s=Replay.run(w.t,w.tr,ReplayOptions.of(Policies.named(m.containsKey("cheapest")?"cheapest":"tollgate")),ReplayObserver.NONE); return new double[]{s.refusedPercent(),s.workPercent(),s.usd(),s.p99WaitS()};}
 static ExecutorService ex=Executors.newFixedThreadPool(Integer.getInteger("j",8));
 static Map<String,double[]> ref=new HashMap<>();
 static Map<String,Double> parse(String c){Map<String,Double> m=new TreeMap<>(); for(String kv:c.split(",")) if(kv.contains("=")) m.put(kv.split("=")[0],Double.parseDouble(kv.split("=")[1])); return m;}
 static double gap(W w,double[] r){var f=ref.get(w.name); return 100*(f[0]-r[0])/(f[0]-f[2]);} static double work(W w,double[] r){return 100*r[1]/ref.get(w.name)[1];}
 static List<W> loadAll(String a)throws Exception{ if(Files.exists(Path.of("ref"))) for(String l:Files.readAllLines(Path.of("ref"))){var p=l.split(" "); ref.put(p[0],new double[]{Double.parseDouble(p[1]),Double.parseDouble(p[2]),Double.parseDouble(p[3])});} return Arrays.stream(a.split(",")).parallel().map(Lab::load).toList();}
 public static void main(String[] a)throws Exception{ List<W> ws=loadAll(a[0]); List<List<Future<double[]>>> all=new ArrayList<>();
  for(int c=1;c<a.length;c++){var m=parse(System.getProperty("base","")+","+a[c]); all.add(ws.stream().map(w->ex.submit(()->run(w,m))).toList());}
  for(int c=1;c<a.length;c++){ StringBuilder s=new StringBuilder(); double g=0,k=0,n=0,t=0,tn=0; for(int i=0;i<ws.size();i++){W w=ws.get(i); double[] r=all.get(c-1).get(i).get(); if(ref.containsKey(w.name)){s.append(String.format("%s %.1f/%.0f  ",w.name,gap(w,r),work(w,r))); g+=gap(w,r); k+=work(w,r); n++;} else {s.append(String.format("%s %.3f (%.1f)  ",w.name,r[0],r[1])); t+=r[0]; tn++;}}
   System.out.println(s+(n>0?String.format("| %.2f/%.1f ",g/n,k/n):"")+(tn>0?String.format("| %.4f ",t/tn):"")+a[c]);} ex.shutdown(); } }
