// zstd -dc REC | dump [FROM_EPOCH TO_EPOCH]: a row for each worker and epoch, or all records of those epochs.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
typedef unsigned long U;
U v(){U r=0;int s=0,c;do{c=getchar_unlocked();if(c<0)exit(0);r|=(U)(c&127)<<s;s+=7;}while(c&128);return r;}
void str(char*b){U n=v();for(U i=0;i<n;i++){int c=getchar_unlocked();if(b)b[i]=c;}if(b)b[n]=0;}
double f(){double d;fread(&d,8,1,stdin);return d;}
int main(int c,char**a){U lo=c>2?atol(a[1]):0,hi=c>2?atol(a[2]):0;int raw=!!getenv("RAW");if(!raw){str(0);for(U n=v();n--;){str(0);v();f();f();}}
char w[99],m[99];
for(U n=raw?-1:v();n--;){str(w);str(m);U e=0,view=0,b=0,ran[4]={0},q=0,bl=0,st=0,mx=0,runs=0,ap=0,s1=0;
 for(U k=v();k--;){U t=v(),tag=v(),x[5]={0};int N[]={5,1,5,4,3,2,1,1};for(int i=0;i<N[tag];i++)x[i]=v();
  if(tag==1){if(e&&!hi)printf("E %s %s %lu %lu %lu %lu %lu %lu %lu %lu %lu %lu %lu %lu %lu %lu\n",w,m,view,e,b,t-b,s1,ap,runs,ran[2],ran[1]+ran[3]+ran[0],q,bl,st,mx,0L);e=x[0];b=t;memset(ran,0,32);q=bl=st=mx=runs=ap=s1=0;}
  if(tag==0){ran[x[0]]+=x[2];q+=x[3];if(x[0]&&x[1]>x[2]+x[3])*(x[4]?&bl:&st)+=x[1]-x[2]-x[3];if(x[0]&&x[2]>mx)mx=x[2];}
  if(tag==2){view=x[0];if(x[2]==1&&!s1)s1=t-b;} if(tag==5){runs=x[1];ap=t-b;}
  if(hi)if(lo>1e6?(t>=lo&&t<=hi):(e>=lo&&e<=hi))printf("%s %s %lu %s %lu %lu %lu %lu %lu\n",w,m,t,(char*[]){"work","began","sent","recv","deliv","applied","cut","conf"}[tag],x[0],x[1],x[2],x[3],x[4]);
 }}
if(!hi)for(U n=v();n--;){str(m);str(w);for(U k=v();k--;){U at=v(),u=v();double d[6];for(int i=0;i<6;i++)d[i]=f();printf("C %s %lu %lu %.2f %.2f %.0f\n",m,at,u,d[0],d[1],d[3]);}}
}
