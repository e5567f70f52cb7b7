package org.branchgraph.files;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reports a count about once a second. Any thread may add to it. */
public final class Progress {
  private static final long GAP = TimeUnit.SECONDS.toNanos(1);

  private final Consumer<String> lines;
  private final Consumer<String> notes;
  private final Set<String> noted = new HashSet<>();
  private String what = "";
  private long total;
  private long done;
  private long reportedAt = System.nanoTime();

  public Progress(Consumer<String> lines) {
    this(lines, lines);
  }

  private Progress(Consumer<String> lines, Consumer<String> notes) {
    this.lines = lines;
    this.notes = notes;
  }

  /** For one of several tasks that run at once, whose counts would mix. */
  public Progress notesOnly() {
    return new Progress(_ -> {}, this::note);
  }

  /** Starts counting anew, towards a total, or with 0 towards an unknown end. */
  public synchronized void begin(String what, long total) {
    this.what = what;
    this.total = total;
    this.done = 0;
  }

  public synchronized void add(long count) {
    done += count;
    if (System.nanoTime() - reportedAt > GAP) {
      reportedAt = System.nanoTime();
      String of = total == 0 ? "" : " of " + number(total);
      lines.accept(number(done) + of + " " + what);
    }
  }

  /** Says it once, though a file may be read both for entities and for links. */
  public synchronized void note(String line) {
    if (noted.add(line)) {
      notes.accept(line);
    }
  }

  public static String number(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }
}
