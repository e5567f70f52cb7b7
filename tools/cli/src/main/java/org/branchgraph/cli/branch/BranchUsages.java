package org.branchgraph.cli.branch;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.branchgraph.api.BranchUsage;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.UsageList;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;

/** Branches' sizes, rates and last writes, as the commands show them. */
public final class BranchUsages {
  public record Row(
      String name,
      String owner,
      long bytes,
      long commits,
      double commitsPerSecond,
      @Nullable String lastWrite,
      boolean partial) {
    static Row of(BranchUsage usage) {
      long millis = usage.getLastWriteUnixMillis();
      return new Row(
          usage.getName(),
          usage.getOwner(),
          usage.getBytes(),
          usage.getCommits(),
          usage.getCommitsPerSecond(),
          millis == 0 ? null : Instant.ofEpochSecond(millis / 1000).toString(),
          usage.getPartial());
    }
  }

  private BranchUsages() {}

  /** By name. */
  public static List<Row> fetch(Database db) {
    List<Row> rows = new ArrayList<>();
    ListBranchesRequest.Builder request = ListBranchesRequest.newBuilder();
    do {
      UsageList page = db.call(BranchesGrpc.getListUsageMethod(), request.build());
      page.getBranchesList().forEach(usage -> rows.add(Row.of(usage)));
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return rows;
  }

  /** Those that are being written come first, and then those that have had the most commits. */
  public static List<Row> busiest(List<Row> rows, int most) {
    return top(
        rows.stream().filter(row -> row.commits() > 0),
        Comparator.comparingDouble(Row::commitsPerSecond).thenComparingLong(Row::commits),
        most);
  }

  public static List<Row> largest(List<Row> rows, int most) {
    return top(
        rows.stream().filter(row -> row.bytes() > 0), Comparator.comparingLong(Row::bytes), most);
  }

  private static List<Row> top(Stream<Row> rows, Comparator<Row> order, int most) {
    return rows.sorted(order.reversed()).limit(most).toList();
  }

  public static String table(String title, List<Row> rows) {
    var table =
        new TextTable(title, "OWNER", "DATA", "COMMITS", "COMMITS/S", "LAST WRITE", "NOTES");
    for (Row row : rows) {
      table.row(
          row.name(),
          row.owner().isEmpty() ? "-" : row.owner(),
          Words.size(row.bytes()),
          row.commits(),
          String.format(Locale.ROOT, "%.1f", row.commitsPerSecond()),
          row.lastWrite() == null ? "-" : row.lastWrite(),
          row.partial() ? "a shard did not answer" : "");
    }
    return table.toString();
  }
}
