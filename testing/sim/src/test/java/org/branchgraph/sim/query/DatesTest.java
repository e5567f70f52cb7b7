package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What the TCK leaves out, or tests only on dates that are stored. */
class DatesTest {
  private static final String VALUES =
      """
      date('2024-01-31') + duration('P1M') -> 2024-02-29
      date({date: date('2024-02-29'), year: 2025}) -> 2025-02-28
      date({date: date('2024-02-29'), year: 2025, month: 3}) -> 2025-03-29
      duration('PT49H') + date('2024-02-28') -> 2024-03-01
      date('2024-03-01') - duration('PT23H') -> 2024-03-01
      localtime('23:30') + duration('P1DT1H') -> 00:30
      time('00:15+02') - duration('PT30M') -> 23:45+02:00
      localdatetime('2024-05-06 07:08') - duration('P1Y') -> 2023-05-06T07:08
      (datetime('2024-03-30T12[Europe/Berlin]') + duration('P1D')).hour -> 12
      (datetime('2024-03-30T12[Europe/Berlin]') + duration('PT24H')).hour -> 13
      datetime.truncate('hour', datetime('2024-10-27T02:30+01[Europe/Berlin]')).offset -> +01:00
      duration('P1D') / 3 -> PT8H
      2.5 * duration('P2M1D') -> P5M2DT12H
      duration('P1Y') - duration('P1DT0.5S') -> P1Y-1DT-0.5S
      -duration('-P2W') -> P14D
      [d IN [date('2021-01-03')] | [d.year, d.weekYear, d.week, d.dayOfWeek]] -> [[2021, 2020, 53, 7]]
      [d IN [date('2024-05-06')] | [d.quarter, d.dayOfQuarter, d.ordinalDay]] -> [[2, 36, 127]]
      [t IN [time('01:02:03.004005-0330')] | [t.microsecond, t.offsetMinutes]] -> [[4005, -210]]
      datetime({epochMillis: 1500, timezone: 'Asia/Tokyo'}).epochMillis -> 1500
      [d IN [duration('P14M9DT61M')] | [d.years, d.monthsOfYear, d.daysOfWeek, d.minutes]] -> [[1, 2, 2, 61]]
      [date('2024') = 2024, (duration('P1D') < duration('P2D')) IS NULL] -> [false, true]
      """;

  private static final String ERRORS =
      """
      date('2023-02-29') -> no such date
      date({year: 2023, week: 53}) -> no such date
      date('soon') -> 'soon' is not a date
      date({year: 2024, day: 3}) -> 'month' is missing
      date({year: 2024, month: 1, week: 3}) -> 'week' does not go with
      date({year: 2024.5}) -> takes an integer
      localtime({hour: 1, millisecond: 1, nanosecond: 1000000}) -> from 0 to 999999
      datetime('2024-07-01T12+05[Europe/Berlin]') -> no such date
      datetime({timezone: 'Atlantis'}) -> no such date
      date('2024').hour -> has no component 'hour'
      date.truncate('moon', date()) -> no unit 'moon'
      date() + duration({years: 1e10}) -> no such date
      duration({days: 1e300}) -> no such date
      duration('P1D') * (0.0 / 0) -> must be finite
      duration('P1D') / 0 -> divided by zero
      date() - 1 -> does not take a date and an integer
      '2024-05-06' + duration('P1Y') -> does not take a string and a duration
      date('2024-05-06') + 'P1Y' -> does not take a date and a string
      """;

  private static void play(Consumer<SimBranch> script) {
    Seeds.run(
        1, world -> script.accept(SimCluster.start(world, SimSpec.of(3)).client().branch("main")));
  }

  private static Map<String, String> cases(String lines) {
    return Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator(" -> ").split(lines);
  }

  private static String valueOf(String expression, SimBranch branch) {
    return branch.read(tx -> tx.query("RETURN " + expression)).getFirst().getFirst().toString();
  }

  @Test
  void arithmeticAndComponents() {
    play(
        main ->
            cases(VALUES)
                .forEach(
                    (asked, value) -> assertThat(valueOf(asked, main)).as(asked).isEqualTo(value)));
  }

  @Test
  void whatIsNoDateIsTheQuerysError() {
    play(
        main ->
            cases(ERRORS)
                .forEach(
                    (asked, message) ->
                        assertThatThrownBy(() -> valueOf(asked, main), "%s", asked)
                            .hasMessageContainingAll("INVALID_ARGUMENT", message)));
  }

  @Test
  void nowIsTheClustersTime() {
    play(
        main -> {
          SimTransaction tx = main.strong();
          tx.create("gauge", "Gauge", Map.of());
          long committed = Stamps.toUnixMillis(tx.commit());
          assertThat(ZonedDateTime.parse(valueOf("datetime()", main)).toInstant().toEpochMilli())
              .isBetween(committed - 1000, committed + 1000);
        });
  }

  @Test
  void textIsNotComparedWithADate() {
    play(
        main -> {
          main.write(tx -> tx.create("m", "Reading", Map.of("day", "2030-05-06")));
          for (String query :
              List.of(
                  "MATCH (m:Reading) WHERE m.day > date('2030') RETURN m",
                  "MATCH (m:Reading) WHERE date(m.day) >= '2030' RETURN count(m)",
                  "MATCH (m:Reading) WHERE m.day <> date('2030-05-06') RETURN m",
                  "MATCH (m:Reading) WHERE m.day IN [date('2030-05-06')] RETURN m",
                  "MATCH (m:Reading {day: date('2030-05-06')}) RETURN m",
                  "RETURN duration('P1D') = 'P1D'")) {
            assertThatThrownBy(() -> main.read(tx -> tx.query(query)), "%s", query)
                .hasMessageContainingAll("INVALID_ARGUMENT", "toString");
          }
        });
  }

  @Test
  void aTransactionHasOneTime() {
    Seeds.run(
        1,
        world -> {
          SimTransaction tx = SimCluster.start(world, SimSpec.of(3)).client().branch("main").weak();
          String times = "RETURN datetime.transaction(), datetime.statement()";
          List<Object> first = tx.query(times).getFirst();
          world.sleep(2000);
          List<Object> second = tx.query(times).getFirst();
          assertThat(second.getFirst()).as("the transaction's time").isEqualTo(first.getFirst());
          assertThat(second.getLast()).isNotEqualTo(first.getLast());
        });
  }

  @Test
  void tablesFilterAndGroupByDates() {
    play(
        main -> {
          main.write(
              tx ->
                  LocalDate.of(1996, 1, 1)
                      .datesUntil(LocalDate.of(1996, 3, 1))
                      .forEach(
                          day -> tx.create("m" + day, "Reading", Map.of("day", day.toString()))));
          String query =
              """
              MATCH (m:Reading) WITH date(m.day) AS day WHERE day < date()
              RETURN date.truncate('month', day) AS month, count(*),
                max(duration.between(date('1995'), day)), min(datetime({date: day, timezone: 'Asia/Tokyo'}))
              ORDER BY month
              """;
          SimTransaction tx = main.strong();
          assertThat(tx.query(query))
              .containsExactly(
                  List.of("1996-01-01", 31L, "P1Y30D", "1996-01-01T00:00+09:00[Asia/Tokyo]"),
                  List.of("1996-02-01", 29L, "P1Y1M28D", "1996-02-01T00:00+09:00[Asia/Tokyo]"));
          assertThat(tx.query("PROFILE " + query)).allMatch(step -> (Long) step.getLast() <= 2);
        });
  }
}
