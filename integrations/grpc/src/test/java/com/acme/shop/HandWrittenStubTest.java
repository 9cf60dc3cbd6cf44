package com.acme.shop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Internal;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.allowlist.Allowlist;
import dev.pulsecache.determinism.allowlist.ClassHierarchy;
import dev.pulsecache.determinism.allowlist.Profile;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.stub.AbstractBlockingStub;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only what protoc has generated is exempt from the code checks. */
class HandWrittenStubTest {
  private static final Allowlist ALLOWLIST = Allowlist.load(Profile.GRPC);

  static final class ClockStub extends AbstractBlockingStub<ClockStub> {
    ClockStub(Channel channel, CallOptions options) {
      super(channel, options);
    }

    @Override
    protected ClockStub build(Channel channel, CallOptions options) {
      return new ClockStub(channel, options);
    }

    long getTime() {
      return System.nanoTime();
    }
  }

  static final class ClockNumber implements Internal.EnumLite {
    @Override
    public int getNumber() {
      return (int) System.nanoTime();
    }
  }

  @Test
  void instrumentsHandWrittenSubtypesOfGeneratedClassesBases() {
    ApplicationCode.addOrganization(HandWrittenStubTest.class);

    assertThat(List.of(ClockStub.class, ClockNumber.class)).allMatch(ApplicationCode::contains);
    assertThat(List.of(CatalogGrpc.CatalogBlockingStub.class, Product.class, Product.Builder.class))
        .noneMatch(ApplicationCode::contains);
  }

  @Test
  void doesNotListHandWrittenStubOfAnotherLibrary() {
    var hierarchy = new ClassHierarchy(getClass().getClassLoader(), _ -> false);
    String owner = ClockStub.class.getName().replace('.', '/');

    assertThat(ALLOWLIST.findUnlistedMember(owner, "getTime", "()J", hierarchy)).isNotNull();
    assertThat(ALLOWLIST.containsClass(ClockStub.class)).isFalse();
    assertThat(ALLOWLIST.containsClass(CatalogGrpc.CatalogBlockingStub.class)).isTrue();
  }
}
