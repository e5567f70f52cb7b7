package org.branchgraph.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One node of a local cluster. Its process id is kept in a file, so it can be controlled from a
 * process other than the one that started it.
 */
public final class LocalNode {
  private static final Duration STOP_TIME = Duration.ofSeconds(30);
  private static final int LOG_TAIL_BYTES = 2000;
  private static final String STOPPING = "stopping";

  private final Layout layout;
  private final int index;
  private final String address;
  private final Supplier<ProcessBuilder> launcher;

  LocalNode(Layout layout, int index, String address, Supplier<ProcessBuilder> launcher) {
    this.layout = layout;
    this.index = index;
    this.address = address;
    this.launcher = launcher;
  }

  public int index() {
    return index;
  }

  public String name() {
    return Layout.name(index);
  }

  /** The address for clients. Peers use the next port, and HTTP the one after. */
  public String address() {
    return address;
  }

  public Path dir() {
    return layout.data(index);
  }

  public Path log() {
    return layout.log(index);
  }

  /** The id of its process, or 0 if it has none. */
  public long pid() {
    try {
      String noted = Files.readString(layout.pid(index));
      long pid = Long.parseLong(noted.lines().findFirst().orElse(""));
      return noted.equals(Processes.identity(pid)) && Processes.isAlive(pid) ? pid : 0;
    } catch (IOException | NumberFormatException gone) {
      return 0;
    }
  }

  /** True of a paused node too. */
  public boolean isRunning() {
    return pid() != 0;
  }

  /** Whether its process has been told to stop, and has not ended yet. */
  boolean isStopping() {
    return Files.exists(dir().resolve(STOPPING)) && isRunning();
  }

  /** The mark of a stop is no data: it may have been made after the folder was emptied. */
  boolean hasData() {
    String[] names = dir().toFile().list((folder, name) -> !name.equals(STOPPING));
    return names != null && names.length > 0;
  }

  /** Starts its process unless it has one, and does not wait for it to serve. */
  public synchronized void start() {
    if (!isRunning()) {
      start(launcher.get());
    }
  }

  /** What starts it again as it runs now, which may be from another build than this one. */
  public ProcessBuilder command() {
    try {
      ProcessBuilder command = Processes.commandOf(pid());
      command.command().removeIf(argument -> argument.startsWith("--founders="));
      return command;
    } catch (IOException e) {
      throw new UncheckedIOException(name() + " is not running", e);
    }
  }

  /** As {@link #start()}, with what {@link #command} returned. */
  public synchronized void start(ProcessBuilder command) {
    if (isRunning()) {
      return;
    }
    try {
      Process process =
          command
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
              .start();
      Files.writeString(layout.pid(index), Processes.identity(process.pid()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets it finish its work and hand over what it leads, and waits until it has ended. */
  public void stop() {
    askToStop();
    awaitStop();
  }

  void askToStop() {
    process().ifPresent(ProcessHandle::destroy);
    resume();
  }

  void awaitStop() {
    Poll.until(STOP_TIME, () -> !isRunning());
    kill();
  }

  /** Ends it as a crash would, and waits until it is gone. */
  public void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    Poll.until(STOP_TIME, () -> !isRunning());
  }

  /**
   * Kills it, and clears the tally that it keeps in memory, as a boot of its machine would. Not for
   * a site, or with a {@code --memory-dir} of its own.
   */
  public void cutPower() {
    kill();
    new ClusterMemory(layout).ofNode(index).ifPresent(Layout::deleteTree);
  }

  /** Freezes it, with its connections open. */
  public void pause() {
    process().ifPresent(Signal.STOP::sendTo);
  }

  public void resume() {
    process().ifPresent(Signal.CONT::sendTo);
  }

  /** Kills it and deletes its folder. */
  public void wipe() {
    kill();
    Layout.deleteTree(dir());
  }

  /** The processor time that its present process has used, or 0 if it has none. */
  public double cpuSeconds() {
    return process()
        .flatMap(process -> process.info().totalCpuDuration())
        .map(used -> used.toMillis() / 1000.0)
        .orElse(0.0);
  }

  /** Its resident memory, or 0 if it has no process. */
  public long rssBytes() {
    return Processes.rssBytes(pid());
  }

  /** Tells whether it reports, from now on, that it has found no cluster and may not found one. */
  BooleanSupplier watchForVainWait() {
    String before = logTail();
    return () -> {
      String tail = logTail();
      return !tail.equals(before)
          && tail.endsWith("No seed is in a cluster, and this one founds none");
    };
  }

  /** The end of its log, to explain why it does not run. */
  String logTail() {
    try (InputStream in = Files.newInputStream(log())) {
      in.skipNBytes(Math.max(0, Files.size(log()) - LOG_TAIL_BYTES));
      return new String(in.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      return "(it has no log)";
    }
  }

  private Optional<ProcessHandle> process() {
    long pid = pid();
    return pid == 0 ? Optional.empty() : ProcessHandle.of(pid);
  }

  @Override
  public String toString() {
    return name();
  }
}
