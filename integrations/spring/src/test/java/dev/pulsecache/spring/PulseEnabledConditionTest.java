package dev.pulsecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.spring.node.EmbeddedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.SpringBootTestContextBootstrapper;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.test.annotation.DirtiesContext;

/** An application's own test, which inherits the production settings. */
@SpringBootTest(
    classes = PulseEnabledConditionTest.TestedApplication.class,
    properties = {
      "pulse.cluster-file=/missing/cluster.yaml",
      "spring.main.web-application-type=none"
    })
@DirtiesContext
class PulseEnabledConditionTest {
  @Configuration(proxyBeanMethods = false)
  @ImportAutoConfiguration(PulseAutoConfiguration.class)
  static class TestedApplication {}

  @Conditional(PulseEnabledCondition.class)
  static class ConditionalBean {}

  @Test
  void startsWithoutStarter(@Autowired ApplicationContext context) {
    assertThat(context.getBeanNamesForType(EmbeddedNode.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "false, pulse.cluster-file=missing.yaml, true",
    "false, pulse.enabled=false, false",
    "true, pulse.instance-id=shop-0, false",
    "true, pulse.enabled=true, true",
    "true, pulse.cluster-file=pom.xml, true"
  })
  void isOffByDefaultOnlyInTestWithoutClusterFile(
      boolean isTest, String setting, boolean isEnabled) {
    String marker = isTest ? SpringBootTestContextBootstrapper.class.getName() : "unrelated";
    new ApplicationContextRunner()
        .withPropertyValues(setting, marker + "=true")
        .withUserConfiguration(ConditionalBean.class)
        .run(
            context ->
                assertThat(context.getBeanNamesForType(ConditionalBean.class))
                    .hasSize(isEnabled ? 1 : 0));
  }
}
