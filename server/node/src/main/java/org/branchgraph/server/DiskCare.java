package org.branchgraph.server;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.branchgraph.api.DiskUse;
import org.branchgraph.core.cluster.recovery.Salvage;
import org.branchgraph.core.log.Replication;
import org.branchgraph.storage.RocksStore;
import org.branchgraph.storage.Scrubber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after a running node's files: scrubs them, measures them, and clears up after a repair. */
final class DiskCare {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCare.class);
  private static final long SCRUB_PAUSE_SECONDS_MIN = 15;
  private static final long SCRUB_PAUSE_SECONDS_MAX = 3600;

  /** Disks do not rot by the minute, and a quiet node spent a twentieth of its time looking. */
  private static final long BYTES_PER_PAUSE_SECOND = 2 << 20;

  private static final Duration BETWEEN_MEASUREMENTS = Duration.ofSeconds(2);

  private final DataFolder folder;
  private final MachineNotes notes;
  private final RocksStore store;
  private final Replication replication;
  private final BooleanSupplier holdsOnlyCopy;
  private final Emergencies emergencies;
  private volatile DiskUse measured = DiskUse.getDefaultInstance();
  private volatile String lastingDamage = "";
  private volatile long scrubs;

  DiskCare(
      DataFolder folder,
      MachineNotes notes,
      Machinery machinery,
      BooleanSupplier holdsOnlyCopy,
      Emergencies emergencies) {
    this.holdsOnlyCopy = holdsOnlyCopy;
    this.folder = folder;
    this.notes = notes;
    store = machinery.store();
    replication = machinery.replication();
    this.emergencies = emergencies;
  }

  /** Call it once the node has joined. */
  void start() {
    noteOnlyCopy();
    Thread.ofPlatform().name("scrubber").daemon().start(this::keepScrubbing);
    Thread.ofPlatform().name("folder").daemon().start(this::keepMeasuring);
  }

  /** What the store cannot say of the disk. */
  DiskUse use() {
    return measured;
  }

  long scrubs() {
    return scrubs;
  }

  private void keepScrubbing() {
    Scrubber scrubber = new Scrubber(store, rest -> sleepUninterruptibly(rest));
    long pauseSeconds = SCRUB_PAUSE_SECONDS_MIN;
    while (true) {
      sleepUninterruptibly(Duration.ofSeconds(pauseSeconds));
      pauseSeconds =
          Math.clamp(
              store.diskBytes() / BYTES_PER_PAUSE_SECOND,
              SCRUB_PAUSE_SECONDS_MIN,
              SCRUB_PAUSE_SECONDS_MAX);
      String damage = scrubber.findDamage();
      if (damage.isEmpty()) {
        scrubs++;
      } else if (!noteOnlyCopy()) {
        emergencies.storeDamaged(damage);
      } else if (lastingDamage.isEmpty()) {
        // What is whole can still be read and backed up.
        LOG.error("The only copy of the data is damaged; restore a backup: {}", damage);
      }
      lastingDamage = damage;
    }
  }

  /** Returns whether it holds one. */
  private boolean noteOnlyCopy() {
    boolean only = holdsOnlyCopy.getAsBoolean();
    try {
      if (!only) {
        notes.noteCopied(folder);
      }
      folder.noteOnlyCopy(only);
    } catch (IOException e) {
      throw new IOError(e);
    }
    return only;
  }

  private void keepMeasuring() {
    while (true) {
      noteOnlyCopy();
      try {
        List<Integer> offered = replication.withoutRoom(System.nanoTime());
        if (folder.holdsDamagedStores() && !Salvage.needsDamagedStore(store, offered)) {
          folder.deleteDamagedStores();
          LOG.info(
              offered.isEmpty()
                  ? "All replicas that were damaged have their state back"
                  : "Deleted the damaged store, to make room for the state that peers are sending");
        }
        String lasting = lastingDamage;
        measured =
            DiskUse.newBuilder()
                .setLogBytes(folder.logBytes())
                .setSetAsideBytes(folder.setAsideBytes())
                .setDamage(lasting.isEmpty() ? folder.lastDamage() : lasting)
                .setBeyondRepair(!lasting.isEmpty())
                .build();
      } catch (IOException e) {
        throw new IOError(e);
      }
      sleepUninterruptibly(BETWEEN_MEASUREMENTS);
    }
  }
}
