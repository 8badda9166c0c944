import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Relays with delay. Arguments: LISTEN:TARGET:DELAY_MS... Input: "cut PORT...", "heal", "rate
 * BYTES_PER_S PORT...".
 */
public final class Relay {
  record Chunk(long dueNanos, byte[] bytes) {}

  static final Set<Integer> cutPorts = ConcurrentHashMap.newKeySet();
  static final Map<Integer, Long> rates = new ConcurrentHashMap<>();

  static void forwardBytes(int port, long delayMillis, Socket source, Socket target) {
    var queue = new ArrayBlockingQueue<Chunk>(64);
    Thread.startVirtualThread(
        () -> {
          try {
            try {
              byte[] buffer = new byte[65536];
              for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
                queue.put(
                    new Chunk(
                        System.nanoTime() + delayMillis * 1_000_000, Arrays.copyOf(buffer, count)));
              }
            } catch (IOException closed) {
            }
            queue.put(new Chunk(0, null));
          } catch (InterruptedException e) {
          }
        });
    Thread.startVirtualThread(
        () -> {
          try (source;
              target) {
            for (Chunk chunk; (chunk = queue.take()).bytes() != null; ) {
              TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
              while (cutPorts.contains(port)) Thread.sleep(20);
              target.getOutputStream().write(chunk.bytes());
              Long rate = rates.get(port);
              if (rate != null)
                TimeUnit.NANOSECONDS.sleep(chunk.bytes().length * 1_000_000_000L / rate);
            }
          } catch (Exception closed) {
          }
          queue.clear();
        });
  }

  public static void main(String[] arguments) throws Exception {
    for (String argument : arguments) {
      int[] values = Arrays.stream(argument.split(":")).mapToInt(Integer::parseInt).toArray();
      ServerSocket listener = new ServerSocket(values[0], 128, InetAddress.getLoopbackAddress());
      Thread.startVirtualThread(
          () -> {
            while (true) {
              Socket client = null;
              try {
                client = listener.accept();
                Socket server = new Socket("127.0.0.1", values[1]);
                client.setTcpNoDelay(true);
                server.setTcpNoDelay(true);
                forwardBytes(values[0], values[2], client, server);
                forwardBytes(values[0], values[2], server, client);
              } catch (IOException refused) {
                try {
                  client.close();
                } catch (Exception e) {
                }
              }
            }
          });
    }
    IO.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
      String[] words = line.split(" ");
      if (words[0].equals("heal")) {
        cutPorts.clear();
        rates.clear();
      }
      for (int index = 1; index < words.length; index++) {
        if (words[0].equals("cut")) cutPorts.add(Integer.parseInt(words[index]));
        else if (index > 1) rates.put(Integer.parseInt(words[index]), Long.parseLong(words[1]));
      }
    }
  }
}
