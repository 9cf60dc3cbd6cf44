package dev.pulsecache.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StoreLinkTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final TestChain.Pipe pipe = new TestChain.Pipe();

  @Test
  void answerOfAStoreWithWireVersion2IsAFailure() {
    pipe.wireVersion = 2;
    HolderLink link = chain.service.openHolderLink(pipe, "store", TestChain.createKey(""));
    var absent =
        new Frame.UnsavedResponse(1, Status.NOT_FOUND, new byte[0], UnsavedReason.NOT_REQUESTED);

    assertThat(link.install(TestChain.createKey("row"), 0, absent).status())
        .isEqualTo(Status.UNAVAILABLE);
  }
}
