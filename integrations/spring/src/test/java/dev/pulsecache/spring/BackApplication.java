package dev.pulsecache.spring;

import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;

@Configuration(proxyBeanMethods = false)
@EnableAutoConfiguration
@EnableJpaRepositories(considerNestedRepositories = true)
@EnableConfigurationProperties({
  BoundPropertiesTest.Catalog.class,
  BoundPropertiesTest.Regions.class
})
@Import({
  BoundPropertiesTest.CatalogController.class,
  LibraryConfigurationTest.ConfiguredController.class,
  LibraryConfigurationTest.PluginConfiguration.class,
  SpringKnownIssuesTest.IssueController.class,
  SpringKnownIssuesTest.Greeter.class,
  AdviceTest.AdviceController.class,
  AdviceTest.RuleService.class,
  TestSecurityConfiguration.class,
  PriceController.class,
  JpaController.class,
  ContextController.class,
  ContextController.TenantFilter.class,
  ContextController.TenantBean.class,
  InnerCacheController.class,
  MutableFieldTest.FieldController.class,
  StateController.class,
  StateController.Discount.class,
  StateController.Settings.class,
  StateController.TotalAdvice.class,
  ResultController.class,
  ResultController.Enveloped.class,
  ResultController.Envelope.class,
  ProxyTest.ScopedController.class,
  ProxyTest.AdvisedController.class,
  ProxyTest.MeteringAspect.class,
  ProxyTest.ValidatedController.class,
  SessionTest.SessionController.class,
  SessionTest.CallerController.class,
  RenderingTest.RenderingController.class,
  ProxiedControllerTest.ConstantController.class,
  RepeatedUseTest.Fee.class,
  RepeatedUseTest.RepeatedController.class,
  PlaceholderTest.PlaceholderController.class,
  BindingTest.BindingFilter.class,
  BindingTest.BindingController.class,
  CallerCacheTest.TokenFilter.class,
  CallerCacheTest.CalleeController.class,
  TaskTest.TaskController.class,
  FilterInputTest.FilteredController.class,
  RedirectTest.RedirectController.class,
  IndirectReadTest.IndirectController.class,
  ExemplarTest.MeteredController.class,
  ObservedRequestTest.CarrierController.class,
  SharedStateTest.SharedStateController.class,
  LibraryStateTest.Banner.class,
  LibraryStateTest.Fee.class,
  LibraryObjectTest.ObjectController.class,
  SharedContentTest.ContentController.class,
  LibraryStateTest.LibraryController.class,
  CollectionViewTest.ViewController.class,
  ThreadKeyTest.ThreadKeyController.class,
  FrameworkHolderTest.Rate.class,
  FrameworkHolderTest.HolderController.class,
  FrameworkHolderTest.InheritingController.class,
  ConstantResultTest.ConstantService.class,
  NativeInputTest.NativeController.class,
  UnlistedInputTest.PrototypeRule.class,
  UnlistedInputTest.RequestRule.class,
  UnlistedInputTest.ComponentController.class,
  UnlistedInputTest.UntrackedController.class,
  VolatileInputTest.VolatileController.class
})
class BackApplication {}
