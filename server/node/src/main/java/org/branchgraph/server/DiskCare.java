package org.branchgraph.server;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import org.branchgraph.api.DiskUse;
import org.branchgraph.core.cluster.Salvage;
import org.branchgraph.storage.RocksStore;
import org.branchgraph.storage.Scrubber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after a running node's files: scrubs them, measures them, and clears up after a repair. */
final class DiskCare {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCare.class);
  private static final Duration BETWEEN_SCRUBS = Duration.ofSeconds(15);
  private static final Duration BETWEEN_MEASUREMENTS = Duration.ofSeconds(2);

  private final DataFolder folder;
  private final RocksStore store;
  private final Emergencies emergencies;
  private volatile DiskUse measured = DiskUse.getDefaultInstance();
  private volatile String lastingDamage = "";
  private volatile long scrubs;

  DiskCare(DataFolder folder, RocksStore store, Emergencies emergencies) {
    this.folder = folder;
    this.store = store;
    this.emergencies = emergencies;
  }

  /** Call it once the folder knows whether it holds the only copy. */
  void start() {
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
    while (true) {
      sleepUninterruptibly(BETWEEN_SCRUBS);
      String damage = scrubber.findDamage();
      if (damage.isEmpty()) {
        scrubs++;
      } else if (!folder.holdsOnlyCopy()) {
        emergencies.storeDamaged(damage);
      } else if (lastingDamage.isEmpty()) {
        // What is whole can still be read and backed up.
        LOG.error("The only copy of the data is damaged; restore a backup: {}", damage);
      }
      lastingDamage = damage;
    }
  }

  private void keepMeasuring() {
    while (true) {
      try {
        if (folder.holdsDamagedStores() && !Salvage.isUnderRepair(store)) {
          folder.deleteDamagedStores();
          LOG.info("All replicas that were damaged have their state back");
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
