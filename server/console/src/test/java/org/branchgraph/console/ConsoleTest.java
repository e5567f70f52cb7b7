package org.branchgraph.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.PackedLists;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsoleTest {
  private static final String TOKEN = "secret";

  private final List<Object> passedOn = new ArrayList<>();
  private final Bridge bridge = new Bridge(new Recorder());
  private Object reply;

  private final class Recorder implements Backend {
    @Override
    public void requireReader(String token) {
      if (!token.equals(TOKEN)) {
        throw DENIED.because("unknown token");
      }
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request) {
      passedOn.add(request);
      @SuppressWarnings("unchecked") // A test sets the reply of the method that it calls.
      R set = (R) reply;
      return set != null ? set : method.parseResponse(new ByteArrayInputStream(new byte[0]));
    }

    @Override
    public ByteString ask(String token, Request request) {
      passedOn.add(request);
      return Replies.newBuilder()
          .addReplies(Reply.newBuilder().setSnapshot(request.getBegin().getAt()))
          .build()
          .toByteString();
    }
  }

  @Test
  void keepsEveryDigitOfAStamp() throws IOException {
    Response response = post("Read", TOKEN, "{'begin': {'at': '9223372036854775807'}, 'get': {}}");
    assertThat(response.body().toStringUtf8()).contains("\"snapshot\":\"9223372036854775807\"");
    assertThat(((Request) passedOn.getFirst()).getLast()).isTrue();
  }

  @Test
  void showsAListThatTheNodeLeftEncoded() throws IOException {
    Value.Builder list = Value.newBuilder();
    list.getListBuilder().addValuesBuilder().setText("Aare");
    Revisions.Builder history = Revisions.newBuilder();
    history
        .addRevisionsBuilder()
        .getChangeBuilder()
        .getAfterBuilder()
        .addPropsBuilder()
        .setValue(PackedLists.decode(list.build().toByteString()));
    reply = history.build();

    assertThat(post("History", TOKEN, "{}").body().toStringUtf8())
        .contains("{\"list\":{\"values\":[{\"text\":\"Aare\"}]}}");
  }

  @Test
  void needsAToken() throws IOException {
    assertThat(post("GetStatus", "guess", "{}").status()).isEqualTo(403);
    assertThat(passedOn).isEmpty();
    assertThat(post("GetStatus", TOKEN, "{}").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Fork", "DeleteBranch", "RunPass", "ApplyChunks", "CreateToken", ""})
  void servesNoCallThatChangesAnything(String call) throws IOException {
    assertThat(post(call, TOKEN, "{}").status()).isEqualTo(404);
    assertThat(passedOn).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'begin': {}, 'get': {}, 'edits': [{'delete': 'a'}]}",
        "{'begin': {}, 'commit': {}}",
        "{'resolve': {}}",
        "{'get': {}}",
        "{'unknown': 1}",
        "{'begin'",
        ""
      })
  void refusesWhatIsNoRead(String body) throws IOException {
    assertThat(post("Read", TOKEN, body).status()).isEqualTo(400);
    assertThat(passedOn).isEmpty();
  }

  @Test
  void refusesAHugeRequest() throws IOException {
    Response response = post("GetStatus", TOKEN, " ".repeat(1 << 20) + "{}");
    assertThat(response.body().toStringUtf8()).contains("larger than 1 MiB");
  }

  @Test
  void servesItsOwnFilesAndNoOthers() throws IOException {
    assertThat(Assets.get("/").type()).startsWith("text/html");
    assertThat(Assets.get("/lib/api.js").type()).startsWith("text/javascript");
    for (String path : List.of("/../Console.class", "/lib/../app.js", "/lib", "/absent.js")) {
      assertThat(Assets.get(path).status()).as(path).isEqualTo(404);
    }
  }

  private Response post(String call, String token, String body) throws IOException {
    byte[] json = body.replace('\'', '"').getBytes(UTF_8);
    return bridge.answer(call, token, new ByteArrayInputStream(json));
  }
}
