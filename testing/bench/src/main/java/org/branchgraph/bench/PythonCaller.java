package org.branchgraph.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.UnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * A process that makes one scenario's calls through the Python client. It is told each call through
 * a pipe, so the draws, the accounts and the checks are those of any other caller. Every method
 * blocks until it has the answer. Belongs to one thread.
 */
final class PythonCaller implements Caller, AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String SCRIPT = Tools.resource("caller.py");

  private final Workload workload;
  private final Process process;

  /** Returns once the process has connected. */
  PythonCaller(Venue.Python python, Workload workload, Branch fork) {
    this.workload = workload;
    String props = Integer.toString(workload.graph().propsPerEntity());
    try {
      process =
          new ProcessBuilder(python.program(), "-c", SCRIPT, python.config().toString(), props)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (String branch : List.of("main", fork.name())) {
      Patience.get(() -> valueOf(exchange("look_up", branch)));
    }
  }

  ProcessHandle process() {
    return process.toHandle();
  }

  @Override
  public CompletableFuture<Long> edit(Branch branch, Consumer<Edits> edits) {
    var listed = new Listed(new ArrayList<>());
    edits.accept(listed);
    return outcomeOf(exchange("edit", branch.name(), listed.calls)).thenApply(JsonNode::asLong);
  }

  @Override
  public CompletableFuture<Integer> read(Branch branch, String id, boolean content) {
    return outcomeOf(exchange("read", branch.name(), id, content, workload.weakRead().hops()))
        .thenApply(JsonNode::asInt);
  }

  @Override
  public CompletableFuture<List<String>> upstream(Branch branch, String id, int limit) {
    return outcomeOf(exchange("upstream", branch.name(), id, limit))
        .thenApply(ids -> ids.valueStream().map(JsonNode::asText).toList());
  }

  @Override
  public CompletableFuture<Long> transfer(
      Branch branch, Transfer transfer, AtomicInteger attempts) {
    JsonNode answer =
        exchange(
            "transfer",
            branch.name(),
            transfer.ids(),
            IntStream.range(0, transfer.writes()).mapToLong(transfer::change).toArray(),
            transfer.hub() == null ? null : List.of(Transfer.HUB_LINK, transfer.hub()),
            workload.strong().oneRequest() ? Transfer.AMOUNT_MIN : null);
    attempts.set(answer.path("attempts").asInt());
    return outcomeOf(answer).thenApply(JsonNode::asLong);
  }

  @Override
  public void close() {
    process.destroy();
  }

  private JsonNode exchange(@Nullable Object... request) {
    try {
      BufferedWriter out = process.outputWriter();
      out.write(JSON.writeValueAsString(request) + "\n");
      out.flush();
      String answer = process.inputReader().readLine();
      if (answer == null) {
        throw new IOException("it gave no answer");
      }
      return JSON.readTree(answer);
    } catch (IOException e) {
      throw new IllegalStateException(
          "a caller in Python has ended; it must be able to import branchgraph", e);
    }
  }

  private static CompletableFuture<JsonNode> outcomeOf(JsonNode answer) {
    return CompletableFuture.completedFuture(answer).thenApply(PythonCaller::valueOf);
  }

  private static JsonNode valueOf(JsonNode answer) {
    if (answer.has("refused")) {
      throw new UnavailableException(answer.path("refused").asText());
    }
    if (answer.has("failed")) {
      throw new IllegalStateException(answer.path("failed").asText());
    }
    return answer.path("value");
  }

  /** Each edit as the name of a method of Python's transaction, and its arguments. */
  private record Listed(List<List<@Nullable Object>> calls) implements Edits {
    private void add(@Nullable Object... call) {
      calls.add(Arrays.asList(call));
    }

    @Override
    public void set(String id, Map<String, Object> props) {
      add("set", id, props);
    }

    @Override
    public void setContent(String id, ByteString content) {
      add("set_content", id, content.toByteArray());
    }

    @Override
    public void create(String id, String type, Map<String, Object> props, ByteString content) {
      add("create", id, type, props, content.toByteArray());
    }

    @Override
    public String link(String source, String type, String target) {
      String key = "k" + Long.toHexString(ThreadLocalRandom.current().nextLong() >>> 4);
      link(source, type, target, key);
      return key;
    }

    @Override
    public void link(String source, String type, String target, String key) {
      add("link", source, type, target, null, key);
    }

    @Override
    public void unlink(String source, String type, String target, String key) {
      add("unlink", source, type, target, key);
    }
  }
}
