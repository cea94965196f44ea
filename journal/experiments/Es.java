package dev.tollgate.planner.prices;
import java.util.*; import java.util.concurrent.*;
public class Es { 
 static double f(Lab.W w,double[] r){ if(!Lab.ref.containsKey(w.name())) return 10*Math.log(r[0])-.1*r[1]; return -Lab.gap(w,r)-.65*Lab.work(w,r);}
 public static void main(String[] a)throws Exception{ var ws=Lab.loadAll(a[0]); var base=Lab.parse(System.getProperty("base","")); K k0=K.of(base); String[] ns=a[1].split(","); int n=ns.length,G=Integer.parseInt(a[2]); double lr=Double.parseDouble(a[3]),sg=.3; double[] th=new double[n],avg=new double[n]; Random rnd=new Random();
  java.util.function.Function<double[],Map<String,Double>> map=t->{var m=new TreeMap<>(base); for(int i=0;i<n;i++){String[] p=ns[i].split(":"); double s=p.length>1?Double.parseDouble(p[1]):1; m.put(p[0],s<0?Math.max(0,k0.get(p[0])-s*t[i]):k0.get(p[0])*Math.exp(s*t[i]));} return m;};
  for(int g=0;g<G;g++){ List<double[]> es=new ArrayList<>(); List<Future<Double>> fs=new ArrayList<>();
   for(var w:ws){ double[] e=new double[n]; for(int i=0;i<n;i++)e[i]=rnd.nextBoolean()?1:-1; es.add(e); for(int s:new int[]{1,-1}){double[] t=th.clone(); for(int i=0;i<n;i++)t[i]+=s*sg*e[i]; var m=map.apply(t); fs.add(Lab.ex.submit(()->f(w,Lab.run(w,m))));}}
   double mean=0; double[] gr=new double[n]; for(int j=0;j<es.size();j++){double p=fs.get(2*j).get(),q=fs.get(2*j+1).get(); mean+=(p+q)/2/es.size(); double d=Math.max(-3,Math.min(3,p-q)); for(int i=0;i<n;i++)gr[i]+=d/2/sg*es.get(j)[i]/es.size();}
   for(int i=0;i<n;i++){th[i]-=lr*gr[i]+.01*th[i]; avg[i]+=Math.max(.2,1./(g+1))*(th[i]-avg[i]);}
   StringBuilder s=new StringBuilder(); map.apply(avg).forEach((x,v)->s.append(String.format("%s=%.3g,",x,v))); System.out.printf("g%d %.4f %s%n",g,mean,s); }
  Lab.ex.shutdown(); } }
