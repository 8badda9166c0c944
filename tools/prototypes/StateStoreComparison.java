import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.rocksdb.*;

/**
 * Compares two stores for cold events: ranges of one immutable file, and RocksDB.
 *
 * <p>java -cp rocksdbjni.jar StateStoreComparison.java DIRECTORY file|rocks-pages|rocks-orders
 * EVENTS SEED
 */
public class StateStoreComparison {
  static final int ORDER_BYTES = 45;
  static final int PAGE_ORDERS = 128;

  interface Store {
    void writeEvent(int event, byte[] orders) throws Exception;

    void closeStore() throws Exception;

    void openStore() throws Exception;

    long readEvent(int event) throws Exception;

    long readOrder(int event, int order) throws Exception;

    void updateOrder(int event, int order, byte[] page) throws Exception;
  }

  static int countOrders(int event) {
    return event % 31 == 0 ? 22_784 : 768;
  }

  static byte[] createOrders(int count, SplittableRandom random) {
    ByteBuffer bytes = ByteBuffer.allocate(count * ORDER_BYTES);
    for (int order = 0; order < count; order++) {
      bytes.put((byte) random.nextInt(100)).putInt(order * 5 / 2).put(new byte[] {1, 1, 15});
      bytes
          .put(("buyer-" + random.nextInt(100_000_000, 1_000_000_000)).getBytes())
          .putShort((short) 20);
      bytes.put(("pay-" + HexFormat.of().toHexDigits(random.nextLong())).getBytes());
    }
    return bytes.array();
  }

  static class FileStore implements Store {
    final Path directory;
    long[] offsets;
    FileChannel file;

    FileStore(Path directory, int eventCount) throws IOException {
      this.directory = directory;
      offsets = new long[eventCount + 1];
      file =
          FileChannel.open(
              directory.resolve("data"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    public void writeEvent(int event, byte[] orders) throws IOException {
      new CRC32C().update(orders);
      offsets[event + 1] = offsets[event] + file.write(ByteBuffer.wrap(orders), offsets[event]);
    }

    public void closeStore() throws IOException {
      ByteBuffer index = ByteBuffer.allocate(8 * offsets.length);
      index.asLongBuffer().put(offsets);
      Files.write(directory.resolve("index"), index.array());
      file.force(false);
      file.close();
    }

    public void openStore() throws IOException {
      ByteBuffer.wrap(Files.readAllBytes(directory.resolve("index"))).asLongBuffer().get(offsets);
      file =
          FileChannel.open(
              directory.resolve("data"), StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    long readRange(long offset, int length) throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      file.read(bytes, offset);
      new CRC32C().update(bytes.array());
      return bytes.position();
    }

    public long readEvent(int event) throws IOException {
      return readRange(offsets[event], (int) (offsets[event + 1] - offsets[event]));
    }

    /** The unit of this store is the event. */
    public long readOrder(int event, int order) throws IOException {
      return readEvent(event);
    }

    public void updateOrder(int event, int order, byte[] page) throws IOException {
      new CRC32C().update(page);
      file.write(ByteBuffer.wrap(page), file.size());
    }
  }

  static class RocksStore implements Store {
    final Path directory;
    final int valueOrders;
    final WriteOptions withoutLog = new WriteOptions().setDisableWAL(true);
    RocksDB database;

    RocksStore(Path directory, int valueOrders) throws RocksDBException {
      this.directory = directory;
      this.valueOrders = valueOrders;
      openStore();
    }

    static byte[] encodeKey(int event, int number) {
      return ByteBuffer.allocate(8).putInt(event).putInt(number).array();
    }

    public void writeEvent(int event, byte[] orders) throws RocksDBException {
      int valueBytes = valueOrders * ORDER_BYTES;
      try (WriteBatch batch = new WriteBatch()) {
        for (int offset = 0; offset < orders.length; offset += valueBytes) {
          batch.put(
              encodeKey(event, offset / valueBytes),
              Arrays.copyOfRange(orders, offset, offset + valueBytes));
        }
        database.write(withoutLog, batch);
      }
    }

    public void closeStore() throws RocksDBException {
      database.flush(new FlushOptions().setWaitForFlush(true));
      database.close();
    }

    public void openStore() throws RocksDBException {
      database =
          RocksDB.open(
              new Options()
                  .setCreateIfMissing(true)
                  .setCompressionType(CompressionType.LZ4_COMPRESSION),
              directory.toString());
    }

    public long readEvent(int event) {
      long byteCount = 0;
      try (Slice end = new Slice(encodeKey(event + 1, 0));
          ReadOptions options = new ReadOptions().setIterateUpperBound(end).setFillCache(false);
          RocksIterator cursor = database.newIterator(options)) {
        for (cursor.seek(encodeKey(event, 0)); cursor.isValid(); cursor.next()) {
          byteCount += cursor.value().length;
        }
      }
      return byteCount;
    }

    public long readOrder(int event, int order) throws RocksDBException {
      return database.get(encodeKey(event, order / valueOrders)).length;
    }

    public void updateOrder(int event, int order, byte[] page) throws RocksDBException {
      database.put(
          withoutLog,
          encodeKey(event, order / valueOrders),
          Arrays.copyOf(page, valueOrders * ORDER_BYTES));
    }
  }

  static long readCpuNanos() {
    return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  static long dropPageCache(Path directory) throws Exception {
    long byteCount = 0;
    for (Path file : Files.list(directory).toList()) {
      byteCount += file.toFile().length();
      new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
          .start()
          .waitFor();
    }
    return byteCount;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    int eventCount = Integer.parseInt(arguments[2]);
    SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[3]));
    RocksDB.loadLibrary();
    Store store =
        switch (arguments[1]) {
          case "file" -> new FileStore(directory, eventCount);
          case "rocks-pages" -> new RocksStore(directory, PAGE_ORDERS);
          default -> new RocksStore(directory, 1);
        };
    List<byte[]> samples =
        List.of(createOrders(countOrders(0), random), createOrders(countOrders(1), random));
    long startCpu = readCpuNanos();
    for (int event = 0; event < eventCount; event++) {
      store.writeEvent(event, samples.get(event % 31 == 0 ? 0 : 1));
    }
    store.closeStore();
    System.out.printf("%s: fill %.1f CPU s", arguments[1], (readCpuNanos() - startCpu) / 1e9);
    System.out.printf(", %d MB", dropPageCache(directory) / 1_000_000);
    long start = System.nanoTime();
    store.openStore();
    System.out.printf(", open %.0f ms", (System.nanoTime() - start) / 1e6);
    for (String kind : List.of("small event", "large event", "order")) {
      dropPageCache(directory);
      long[] nanos = new long[300];
      for (int sample = 0; sample < nanos.length; sample++) {
        boolean large = kind.equals("order") ? random.nextBoolean() : kind.equals("large event");
        int event = 31 * random.nextInt(eventCount / 31) + (large ? 0 : 1 + random.nextInt(30));
        start = System.nanoTime();
        long byteCount =
            kind.equals("order")
                ? store.readOrder(event, random.nextInt(countOrders(event)))
                : store.readEvent(event);
        nanos[sample] = System.nanoTime() - start;
        if (!kind.equals("order") && byteCount != (long) ORDER_BYTES * countOrders(event)) {
          throw new AssertionError("event " + event + " has " + byteCount + " bytes");
        }
      }
      Arrays.sort(nanos);
      System.out.printf(", %s p50 %.2f p99 %.2f ms", kind, nanos[150] / 1e6, nanos[297] / 1e6);
    }
    byte[] page = createOrders(PAGE_ORDERS, random);
    startCpu = readCpuNanos();
    for (int update = 0; update < 100_000; update++) {
      int event = random.nextInt(eventCount);
      store.updateOrder(event, random.nextInt(countOrders(event)), page);
    }
    store.closeStore();
    System.out.printf(", update %.1f CPU us%n", (readCpuNanos() - startCpu) / 1e8);
  }
}
