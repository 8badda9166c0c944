package io.sunlog.bench.cluster;

import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays each fsync of its JVM, by inserting a sleep into the JDK's {@code
 * FileChannel.force}. Its argument is a file that holds the delay in milliseconds. The agent polls
 * that file; without it there is no delay.
 */
public final class SlowDiskAgent implements ClassFileTransformer {
  /** A JDK class cannot see this one, so it reads the delay from a system property. */
  private static final String DELAY_PROPERTY = "sunlog.bench.fsyncDelayMillis";

  private static final long POLL_INTERVAL_MILLIS = 20;

  private final Class<?> channelClass;
  private boolean sleepInserted;

  private SlowDiskAgent(Class<?> channelClass) {
    this.channelClass = channelClass;
  }

  /** The JVM calls this at each attachment. */
  public static void agentmain(String argument, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    Path delayFile = Path.of(argument);
    if (System.getProperty(DELAY_PROPERTY) == null) {
      SlowDiskAgent agent = new SlowDiskAgent(Class.forName("sun.nio.ch.FileChannelImpl"));
      instrumentation.addTransformer(agent, /* canRetransform= */ true);
      instrumentation.retransformClasses(agent.channelClass);
      if (!agent.sleepInserted) {
        throw new IllegalStateException(agent.channelClass + " has no method force to delay");
      }
      Thread.ofPlatform().daemon().name("slow-disk").start(() -> pollDelay(delayFile));
    }
    updateDelay(delayFile);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String className,
      @Nullable Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] bytes) {
    if (redefinedClass != channelClass) {
      return null;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("force"), new SleepInserter()));
  }

  private static void pollDelay(Path delayFile) {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        updateDelay(delayFile);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void updateDelay(Path delayFile) {
    try {
      System.setProperty(DELAY_PROPERTY, Files.readString(delayFile).strip());
    } catch (IOException _) {
      System.setProperty(DELAY_PROPERTY, "0");
    }
  }

  /** Starts a method with {@code Thread.sleep(Long.getLong(DELAY_PROPERTY, 0))}. */
  private final class SleepInserter implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.ldc(DELAY_PROPERTY)
          .lconst_0()
          .invokestatic(CD_Long, "getLong", MethodTypeDesc.of(CD_Long, CD_String, CD_long))
          .invokevirtual(CD_Long, "longValue", MethodTypeDesc.of(CD_long))
          .invokestatic(
              ClassDesc.of(Thread.class.getName()), "sleep", MethodTypeDesc.of(CD_void, CD_long));
      sleepInserted = true;
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }
}
