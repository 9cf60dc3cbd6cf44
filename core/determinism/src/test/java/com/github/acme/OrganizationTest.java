package com.github.acme;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.other.OtherLibrary;
import dev.pulsecache.determinism.ApplicationCode;
import org.junit.jupiter.api.Test;

class OrganizationTest {
  @Test
  void selectsOneAccountOfCodeHostAndNeverADependencyOfTheHooks() {
    ApplicationCode.addOrganization(OrganizationTest.class);
    ApplicationCode.addPackage("com.github.benmanes");

    assertThat(ApplicationCode.contains(OrganizationTest.class)).isTrue();
    assertThat(ApplicationCode.contains(OtherLibrary.class)).isFalse();
    assertThat(ApplicationCode.contains(Caffeine.class)).isFalse();
  }
}
