package org.branchgraph.torture.check;

import java.util.Locale;

/** What the store promises, in pieces that a history can show to be kept or broken. */
public enum Promise {
  OUTCOMES("P1", "A refused commit has no effect, and an unknown outcome can be resolved"),
  MAJORITY("P1", "Without a majority nothing commits, and no strong read is answered"),
  SERIALIZABILITY("P2", "Strong transactions are serializable with all others"),
  FRESHNESS("P2", "Strong reads, forks, syncs and backups hold every earlier commit"),
  WRITE_ORDER("P2", "A write comes after every acknowledged write of its record"),
  REFUSALS("P2", "A refusal was true while its transaction ran, together with its strong reads"),
  TIMEOUTS("P2", "A call ends within its timeout"),
  NO_WEAK_CONFLICTS("P2", "Weak transactions and reads of the past never conflict"),
  SNAPSHOTS("P3", "A snapshot holds exactly the commits up to its stamp"),
  STAMPS("P3", "Stamps are unique in a branch, and rise with time and for each client"),
  DEMANDED_STAMPS("P3", "`at` and `after` are honoured"),
  LINKS("P3", "No link dangles"),
  PIPELINING("P3", "Pipelined calls act in the order in which they were made"),
  LAG("P4", "A weak snapshot is at most 5 s old, unless the client is cut off"),
  OWN_COMMITS("P4", "It holds the client's own commits, unless the client is cut off"),
  SNAPSHOT_AGE("P4", "`snapshot_age` covers the lag, and is over 5 s only in a cut"),
  PARTITION_READS("P4", "A cut-off node serves weak reads"),
  FORKS("P5", "A fork is its parent at one stamp, and nothing crosses later"),
  DELETED_BRANCHES("P5", "Every call through a deleted branch's handle is NotFound"),
  COLLECTION("P6", "What is reachable, held or young stays, through merges too"),
  GARBAGE("P6", "Garbage goes, and a cycle goes whole"),
  MIRRORS("P7", "A mirror is its source at one stamp, and holds the last sync"),
  MERGES("", "A merge gives the three-way result, and exactly its conflicts"),
  RESTORES("", "A restore equals its backup, and merges alike"),
  PROGRESS("", "Enough got done for the other checks to mean something"),
  JUDGE("", "The judge objects to each doctored copy of this history"),
  NO_SURPRISES("", "No node stops by itself, no error is forbidden, `check` finds nothing");

  private final String guarantee;
  private final String statement;

  Promise(String guarantee, String statement) {
    this.guarantee = guarantee;
    this.statement = statement;
  }

  /** Its heading in docs/reference/guarantees.md, if it has one. */
  public String guarantee() {
    return guarantee;
  }

  public String statement() {
    return statement;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
