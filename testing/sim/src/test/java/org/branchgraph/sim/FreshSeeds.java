package org.branchgraph.sim;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Plays one test on one seed after another, for {@code scripts/play-fresh-seeds}. */
public final class FreshSeeds {
  private static final int SEEDS_PER_REPORT = 25;

  private FreshSeeds() {}

  /** Takes the test, as {@code campaign.CampaignTest#method}, the first seed and their number. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    String[] name = arguments[0].split("#", 2);
    long first = Long.parseLong(arguments[1]);
    long count = Long.parseLong(arguments[2]);
    Class<?> type = Class.forName("org.branchgraph.sim." + name[0]);
    Constructor<?> constructor = type.getDeclaredConstructor();
    Method test = type.getDeclaredMethod(name[1]);
    constructor.setAccessible(true);
    test.setAccessible(true);

    int failed = 0;
    for (long played = 1; played <= count; played++) {
      long seed = first + played - 1;
      System.setProperty("sim.seed", Long.toString(seed));
      try {
        test.invoke(constructor.newInstance());
      } catch (InvocationTargetException e) {
        failed++;
        System.out.printf(
            "FAILED %s%n  mvn -Dquick -pl testing/sim -am test -Dtest='%s#%s' -Dsim.seed=%d%n",
            e.getCause().toString().lines().toList().getLast().strip(),
            type.getSimpleName(),
            name[1],
            seed);
      }
      if (played % SEEDS_PER_REPORT == 0 || played == count) {
        System.out.printf("Seeds %d to %d: %d played, %d failed.%n", first, seed, played, failed);
      }
    }
    System.exit(failed == 0 ? 0 : 1);
  }
}
