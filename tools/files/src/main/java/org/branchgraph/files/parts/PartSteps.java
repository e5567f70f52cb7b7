package org.branchgraph.files.parts;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.branchgraph.files.Part;
import org.branchgraph.files.Progress;

/** The steps that the parts of an import take together. Each part leaves a count for each. */
record PartSteps(Ledger ledger, Part part, Progress progress) {
  /** Waits until all parts have finished the step, and returns the sum of their counts. */
  long finish(String step, LongSupplier work) {
    return await(step, work).stream().mapToLong(Long::longValue).sum();
  }

  /** As {@link #finish}, with each part's count. */
  List<Long> await(String step, LongSupplier work) {
    once(step, work);
    return ledger.await(
        marksOfAll(step),
        index ->
            progress.note(
                "waiting for part %s (%s)".formatted(new Part(index + 1, part.count()), step)));
  }

  /** Does the work unless an earlier run of this part has, and waits for nobody. */
  long once(String step, LongSupplier work) {
    return ledger.once(mark(step, part.number()), work);
  }

  boolean hasFinished(String step) {
    return ledger.get(mark(step, part.number())).isPresent();
  }

  boolean haveAllFinished(String step) {
    return marksOfAll(step).stream().allMatch(each -> ledger.get(each).isPresent());
  }

  private List<String> marksOfAll(String step) {
    return IntStream.rangeClosed(1, part.count()).mapToObj(each -> mark(step, each)).toList();
  }

  private static String mark(String step, int part) {
    return step + "/part/" + part;
  }
}
