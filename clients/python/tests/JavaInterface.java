import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.ToNumberPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Query;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;

/** Makes the calls of interfaces.py with the Java client. */
public final class JavaInterface {
  private static final Gson JSON =
      new GsonBuilder().setObjectToNumberStrategy(ToNumberPolicy.LONG_OR_DOUBLE).create();

  private record Call(
      String name,
      String branch,
      Isolation isolation,
      String text,
      Map<String, Object> params,
      int number) {}

  private final Database db;
  private final Map<String, Branch> branches = new HashMap<>();
  private Transaction transaction;
  private Duration timeout;
  private Iterator<List<Object>> rows;

  private JavaInterface(Database db) {
    this.db = db;
  }

  /** Takes a client.json, a timeout in seconds, and perhaps the only address to use. */
  public static void main(String[] arguments) {
    Config config =
        Config.load(Path.of(arguments[0]))
            .withTimeout(Duration.ofSeconds(Long.parseLong(arguments[1])));
    try (var db =
        Database.connect(arguments.length > 2 ? config.withNodes(List.of(arguments[2])) : config)) {
      JavaInterface self = new JavaInterface(db);
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        IO.println(JSON.toJson(self.outcome(JSON.fromJson(line, Call.class))));
      }
    }
  }

  private List<Object> outcome(Call call) {
    try {
      return List.of("Done", make(call));
    } catch (OutcomeUnknownException e) {
      return List.of("InDoubt", e.toString());
    } catch (UnavailableException e) {
      return List.of("Passing", e.toString());
    } catch (BranchgraphException e) {
      return List.of("Refused", e.toString());
    }
  }

  private Object make(Call call) {
    return switch (call.name()) {
      case "run" ->
          branch(call)
              .run(
                  call.isolation(),
                  tx ->
                      List.of(
                          tx.query(call.text(), call.params()).rows().toList(),
                          tx.snapshotAge().toMillis()));
      case "begin" -> {
        transaction = branch(call).transaction(Isolation.STRONG);
        timeout = Duration.ofSeconds(call.number());
        yield "";
      }
      case "query" -> {
        rows = transaction.query(Query.of(call.text(), call.params()).timeout(timeout)).iterator();
        yield "";
      }
      case "fetch" -> Lists.newArrayList(Iterators.limit(rows, call.number()));
      case "commit" -> transaction.commit();
      default -> throw new IllegalArgumentException(call.name());
    };
  }

  private Branch branch(Call call) {
    return branches.computeIfAbsent(call.branch(), db::branch);
  }
}
