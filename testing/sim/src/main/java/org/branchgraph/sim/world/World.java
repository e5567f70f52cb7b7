package org.branchgraph.sim.world;

import java.io.IOError;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * One simulated run: a queue of events in virtual time, played in the calling thread. The script
 * runs in a fiber on a machine of its own, so it may block as clients do.
 */
public final class World {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000_000;

  private static final long START_UNIX_MICROS = 1_800_000_000_000_000L;
  private static final long POLL_MILLIS = 20;
  private static final long EVENTS_MAX = Long.getLong("sim.events", 200_000_000);

  private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(nanos, other.nanos);
      return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final RandomSource root;
  private final ScriptRandom scriptRandom;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimNetwork network;
  private final Host scriptHost;
  private final Lane lane;
  private long nanos;
  private boolean expectsQuarantines;
  private long sequence;
  private long trace;
  private final StepMeter stepMeter = new StepMeter();
  private String running = "";
  private boolean cachesMayBePoor = true;
  private boolean storesAreReal = Boolean.getBoolean("sim.realStore");
  private final List<Runnable> atEnd = new ArrayList<>();

  private World(long seed) {
    this.seed = seed;
    root = new RandomSource(seed);
    scriptRandom = new ScriptRandom(root.child("script"));
    network = new SimNetwork(this);
    scriptHost = new Host(this, "script");
    lane = scriptHost.boot().newLane();
  }

  /**
   * Plays the script to its end. Anything thrown in it, and any bug on a node, fails the run.
   *
   * @return a hash of the time of every event and the bytes of every frame
   */
  public static long run(long seed, Consumer<World> script) {
    World world = new World(seed);
    try {
      world.play(script);
    } catch (RuntimeException | AssertionError | IOError e) {
      throw new AssertionError("seed %s, %s: %s".formatted(seed, world, e), e);
    } finally {
      world.atEnd.forEach(Runnable::run);
    }
    return world.trace;
  }

  /** For a script that stands for thousands of clients, and must not be their bottleneck. */
  public void makeScriptInstant() {
    scriptHost.setSlowness(0);
  }

  /** For a test of what caches save. It holds for the hosts that are made afterwards. */
  public void giveCachesRoom() {
    cachesMayBePoor = false;
  }

  /** From now on clients take a quarantine for a passing outage, since an operator will lift it. */
  public void expectQuarantines() {
    expectsQuarantines = true;
  }

  public boolean expectsQuarantines() {
    return expectsQuarantines;
  }

  /**
   * The hosts that are made afterwards run the real store, checked against its model. That is off
   * by default for its cost: see journal/design/store-in-the-simulation.md. After a change to the
   * store, turn it on for all tests with {@code -Dsim.realStore=true}.
   */
  public void useRealStores() {
    storesAreReal = true;
  }

  boolean hasRealStores() {
    return storesAreReal;
  }

  /** For what holds memory outside the heap. */
  void atEnd(Runnable release) {
    atEnd.add(release);
  }

  /** In some seeds, caches evict all the time. */
  public boolean hasSmallCaches() {
    return cachesMayBePoor && seed % 2 == 0;
  }

  /** In some seeds, reads find that they need the disk. */
  boolean hasColdDisks() {
    return cachesMayBePoor && seed % 3 == 2;
  }

  private void play(Consumer<World> script) {
    Promise<Done> finished = lane.start(() -> script.accept(this));
    while (!finished.isDone()) {
      Event event = events.poll();
      if (event == null || sequence > EVENTS_MAX) {
        throw new AssertionError("the script never ends");
      }
      nanos = event.nanos();
      trace(nanos);
      event.action().run();
    }
    finished.await();
  }

  public long seed() {
    return seed;
  }

  /** The calling fiber's own source, for the script's choices. */
  public RandomSource random() {
    return scriptRandom.current();
  }

  /** A source for a part of the world, which no choice of the script affects. */
  public RandomSource newRandom(String part) {
    return root.child(part);
  }

  ScriptRandom scriptRandom() {
    return scriptRandom;
  }

  public boolean chance(double probability) {
    return random().chance(probability);
  }

  public <T> T pick(List<T> choices) {
    return random().pick(choices);
  }

  /** Virtual time since the run began. */
  public long millis() {
    return nanos / MILLISECOND;
  }

  /** True time. */
  public long unixMicros() {
    return START_UNIX_MICROS + nanos / MICROSECOND;
  }

  public SimNetwork network() {
    return network;
  }

  /** The script's lane, which no fault touches. */
  public Lane lane() {
    return lane;
  }

  /** Runs part of the script beside the rest. */
  public Promise<Done> start(Runnable body) {
    return lane.start(body);
  }

  public void sleep(long millis) {
    lane.sleep(millis);
  }

  /** Waits for a condition, and fails the run if it does not come within the time. */
  public void await(String what, long limitMillis, BooleanSupplier condition) {
    long limit = millis() + limitMillis;
    while (!condition.getAsBoolean()) {
      if (millis() > limit) {
        throw new AssertionError("waited %s ms in vain for: %s".formatted(limitMillis, what));
      }
      sleep(Math.max(POLL_MILLIS, limitMillis / 500));
    }
  }

  /** Fails the run from a place where something thrown would be swallowed. */
  public void fail(AssertionError error) {
    after(
        0,
        () -> {
          throw error;
        });
  }

  /** A machine that is switched off, with an empty disk. */
  public Host newHost(String address) {
    Host host = new Host(this, address);
    network.attach(host);
    return host;
  }

  public StepMeter stepMeter() {
    return stepMeter;
  }

  long nanos() {
    return nanos;
  }

  void after(long delayNanos, Runnable action) {
    events.add(new Event(nanos + delayNanos, sequence++, action));
  }

  void trace(long value) {
    trace = (trace ^ value) * 0x9E3779B97F4A7C15L + 1;
  }

  void nowRunning(String laneName) {
    running = laneName;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "at %.4f s on %s", nanos / 1e9, running);
  }
}
