package io.sunlog.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Sends all logs, gRPC's included, to standard error as JSON. Logback finds it as a service, which
 * starts faster than parsing an XML file.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final String LEVEL_VARIABLE = "SUNLOG_LOG_LEVEL";

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    JsonLogEncoder encoder = new JsonLogEncoder();
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(new ConnectionLogFilter());
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.INFO);
    // Libraries stay at INFO: at DEBUG, gRPC logs request headers, which hold tokens.
    Logger own = loggerContext.getLogger("io.sunlog");
    String levelName = System.getenv(LEVEL_VARIABLE);
    Level level = levelName == null ? Level.INFO : Level.toLevel(levelName, null);
    if (level == null) {
      own.warn("{} must be debug, info, warn or error, but is {}", LEVEL_VARIABLE, levelName);
    } else {
      own.setLevel(level);
    }
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }
}
