package io.driftwood.platform;
import java.nio.*;import java.nio.channels.*;import java.nio.file.*;
/** Scratch. */
public final class K {
  static final int KINDS=16; public static long markNs;
  static final LongBuffer B; static final int[][] V; static int[] cur;
  static {
    String d=System.getenv("KDIR");
    String[] vs=System.getenv().getOrDefault("KV","-").split("/");
    V=new int[vs.length][128];
    for(int i=0;i<vs.length;i++){java.util.Arrays.fill(V[i],-1);for(String w:vs[i].split(","))if(w.length()>1)V[i][w.charAt(0)]=Integer.parseInt(w.substring(1));}
    cur=V[0];
    try{ int n=32768*KINDS*32;
    B=(d==null?ByteBuffer.allocate(n):FileChannel.open(Path.of(d,""+ProcessHandle.current().pid()),StandardOpenOption.CREATE,StandardOpenOption.READ,StandardOpenOption.WRITE).map(FileChannel.MapMode.READ_WRITE,0,n)).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    for(int i=0;i<n/8;i+=512)B.put(i,0);
    }catch(Exception e){throw new RuntimeException(e);}
  }
  public static void tick(long now){ long s=now/250_000_000L; cur=V[(int)((s+(s/V.length*2654435761L>>>13))%V.length)]; }
  public static int k(char c,int usual){int v=cur[c];return v<0?usual:v;}
  public static void add(int kind,long now,long v){int i=((int)(now/10_000_000L&32767)*KINDS+kind)*4;
    B.put(i,B.get(i)+1);B.put(i+1,B.get(i+1)+v);B.put(i+2,B.get(i+2)+v*v);if(v>B.get(i+3))B.put(i+3,v);}
}
