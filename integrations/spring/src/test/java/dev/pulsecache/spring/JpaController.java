package dev.pulsecache.spring;

import jakarta.persistence.Cacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OrderBy;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.hibernate.Session;
import org.hibernate.annotations.Cache;
import org.hibernate.annotations.CacheConcurrencyStrategy;
import org.hibernate.annotations.Filter;
import org.hibernate.annotations.FilterDef;
import org.hibernate.annotations.ParamDef;
import org.hibernate.annotations.TenantId;
import org.hibernate.context.spi.CurrentTenantIdentifierResolver;
import org.springframework.boot.hibernate.autoconfigure.HibernatePropertiesCustomizer;
import org.springframework.context.annotation.Bean;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.http.ResponseEntity;
import org.springframework.security.access.prepost.PostAuthorize;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;

/** Returns entities under open-in-view. */
@RestController
class JpaController {
  @Entity(name = "City")
  public static class City {
    @Id public int id;
    public String name;
  }

  @Entity(name = "Pet")
  public static class Pet {
    @Id public int id;
    public String name;
  }

  @Entity(name = "Owner")
  public static class Owner {
    @Id public int id;
    public String name;
    @ManyToOne public City city;

    @OneToMany
    @OrderBy("id")
    @JoinColumn(name = "owner_id")
    public List<Pet> pets;
  }

  @Entity(name = "Note")
  @FilterDef(name = "language", parameters = @ParamDef(name = "code", type = String.class))
  @Filter(name = "language", condition = "language = :code")
  public static class Note {
    @Id public int id;
    @TenantId public String tenant;
    public String text;
  }

  @Entity(name = "Country")
  @Cacheable
  @Cache(usage = CacheConcurrencyStrategy.READ_WRITE)
  public static class Country {
    @Id public int id;
    public String name;
  }

  interface Owners extends JpaRepository<Owner, Integer> {
    List<Owner> findByIdInOrderById(Collection<Integer> ids);
  }

  private final Owners owners;
  private final EntityManager entities;

  JpaController(Owners owners, EntityManager entities) {
    this.owners = owners;
    this.entities = entities;
  }

  @Bean
  static HibernatePropertiesCustomizer tenantCustomizer() {
    var resolver =
        new CurrentTenantIdentifierResolver<String>() {
          @Override
          public String resolveCurrentTenantIdentifier() {
            // It is in every key, so it must be independent of the header that ContextTest varies.
            return RequestContextHolder.getRequestAttributes()
                    instanceof ServletRequestAttributes attributes
                ? Objects.requireNonNullElse(
                    attributes.getRequest().getHeader("Jpa-Tenant"), "none")
                : "none";
          }

          @Override
          public boolean validateExistingCurrentSessions() {
            return false;
          }
        };
    return properties -> properties.put("hibernate.tenant_identifier_resolver", resolver);
  }

  /** Uses the session before the cacheable method does. */
  @ModelAttribute
  void prepareSession(
      @RequestHeader Optional<String> language, @RequestHeader Optional<String> rename) {
    language.ifPresent(
        code -> entities.unwrap(Session.class).enableFilter("language").setParameter("code", code));
    rename.ifPresent(name -> entities.find(Owner.class, 2).name = name);
  }

  @PulseCacheable
  @GetMapping("/owners/{id}")
  Optional<Owner> getOwner(@PathVariable int id) {
    return owners.findById(id);
  }

  @PulseCacheable
  @GetMapping("/owners/{id}/response")
  ResponseEntity<Owner> getOwnerResponse(@PathVariable int id) {
    return ResponseEntity.of(owners.findById(id));
  }

  @PulseCacheable
  @GetMapping("/owners")
  Page<String> listOwners(Pageable pageable) {
    return owners.findAll(pageable).map(owner -> owner.name);
  }

  @PulseCacheable
  @PostAuthorize("returnObject != null")
  @GetMapping("/owners/{id}/authorized")
  Owner getAuthorizedOwner(@PathVariable int id) {
    return owners.findById(id).orElseThrow();
  }

  @PulseCacheable
  @GetMapping("/owner-cities")
  List<String> listCitiesOfOwners(@RequestParam List<Integer> ids) {
    return owners.findByIdInOrderById(ids).stream().map(owner -> owner.city.name).toList();
  }

  @PulseCacheable
  @GetMapping("/notes")
  List<String> listNotes() {
    return entities.createQuery("select text from Note order by id", String.class).getResultList();
  }

  @PulseCacheable
  @GetMapping("/native-price")
  String getNativePrice() {
    return entities.createNativeQuery("SELECT cents FROM prices").getSingleResult().toString();
  }

  @PulseCacheable
  @GetMapping("/country")
  Country getCountry() {
    return entities.find(Country.class, 1);
  }

  @Transactional
  void renameCity(String name) {
    entities.find(City.class, 1).name = name;
  }

  @Transactional
  void renamePet(String name) {
    entities.find(Pet.class, 1).name = name;
  }
}
