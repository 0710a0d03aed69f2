package io.driftwood.client.internal.rpc;
public class Driftwood_Counts { public static final java.util.Map<Class<?>, java.util.concurrent.atomic.AtomicLongArray> M = new java.util.concurrent.ConcurrentHashMap<>();
 public static void dump(long n) { var t = new java.util.TreeMap<String,Double>(); M.forEach((k,v)->{ for (int i=0;i<64;i++) if (v.get(i)*200>n) t.put(k.getName().replaceAll(".*[.]","")+":"+io.driftwood.wire.Outcome.values()[i], Math.round(100.0*v.get(i)/n)/100.0);}); System.out.println("COUNTS "+t);} }
